# Three native modules freed with the wrong allocator

A model that reviewed the design saw raw buffers go to `PyMem_Free`. The default allocator tolerates that, and the sanitizers' run has only one allocator.

They now go to `PyMem_RawFree`. `test_memory_goes_back_to_the_allocator_that_gave_it` fuzzes the modules under `PYTHONMALLOC=debug`.
