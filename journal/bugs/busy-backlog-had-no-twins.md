# A backlog of busy users counted twice

**Found by** a model that tested counting. A relay stamped a backlog as it sent it, and 585 of 3,000 messages counted twice with no flag.

**Cause.** A twin's key has its first keyword, which was taken from the table. A table leaves unread the rows beyond a name's rate, and a backlog that is stamped at once exceeds that.

**Fix.** Those rows' texts are read for the key. The files of keys are now `twins2`, so the old ones are removed and made again.

**Test.** The test of a busy user in `tests/identity/test_twins.py`.
