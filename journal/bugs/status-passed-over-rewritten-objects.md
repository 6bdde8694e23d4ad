# Status passed while a running node's objects were damaged

**Found by** the tester of the record, a model. It wrote over the objects of two running nodes and emptied the third disk, with a passing
check before each step. Every message was lost.

**Cause.** Status went by the list of files. Their contents were read at the start, and then only 4 MiB in each pass.

**Fix.** A node notes each file's time when it writes or reads it, and compares the times for a status. A file that has been written to does not
count until it is read again. The comparing may take 2% of a core, so on a large disk it is up to a few seconds old.

A disk that rots by itself changes no time, and looks sound until it is read. So each status now also reads objects again, for up to a
quarter of a second and 2% of the time, going on where the last one stopped. One damaged object has all the others read at once.

**What cannot be fixed.** A sound disk and one that has rotted since it was last read give the same answers until it is read again, and reading
a large disk for each status would take minutes. A read can also come from the kernel's cache. That test is expected to fail.

**Test.** Those of objects that are written over or that rot, in `tests/windows/test_store.py` and `tests/simulation/test_emptied_disks.py`.

**Cost.** A status can take a quarter of a second longer. A node that is refreshing or short of CPU skips the reading.
