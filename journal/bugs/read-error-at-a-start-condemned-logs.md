# A read error at a start condemned sound logs

**Found by** a model that tested read errors and full disks. All 30,000 messages in open windows were unreadable, and an erasure then cut
their files from 2.9 MB to 48 bytes.

**Cause.** The scan at a start turned any error into a lost batch, and never looked again. If the database could not be opened, its windows
were never listed either, so they never expired.

**Fix.** A log stays unscanned until it can be read, and every use of it tries first. The same goes for the database's listing.

**Test.** `tests/windows/test_read_errors.py`.
