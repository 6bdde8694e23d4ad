# Readers of one window saw different marks

**Found by** a tester, a model, by reading the code. Of 6,000 drawn sets of one message's copies beside wrong clocks, 194
counted differently once the later copies of each second had been dropped.

**Cause.** A refresh and `verify` drop those copies when a window has many. Evidence and a window that is handed to another
seat do not. The rules for copies took the marks of all that they were given.

**Fix.** They take only the mark of each second's first copy, which every reader has. None of the 6,000 differs now.

**Rejected.** Dropping the copies in every reader would still depend on how many a window has, which an erasure changes.

**Left.** The check of whether a right relay saw a name speak before a slow clock's rename still reads every mark. It can
differ only if a wrong relay and a right one give the same message the same second, and neither has a stamp.

**Cost.** In a window with few such copies, a right relay's mark no longer speaks for an earlier copy of the same second.

**Test.** `tests/identity/test_seconds_and_marks.py`.

The same tester doubted that a node which is down across two erasures sums a version's `erased` counts as the others do.
It does: each erasure rewrites the version once, and a node that returns fetches that object.
