# On conda's Python the demo failed

A model that tested Shoal's assumptions about its machines found it. That Python is built for an old C library, and has no `os.memfd_create`. Shoal now calls the C library that it runs beside, and
uses a nameless temporary file if that lacks the call too.

`test_a_python_without_memfd_create_has_files_in_memory` shows it.
