# An escape in a reissue was forgotten, and a lapse counted as one

**Found by** a model that tested casework. Bots that had phished were hidden again, and a renewed rule hid nothing.

**Cause.** A group had escaped if, and only if, its last version had not hidden it.

**Fix.** A version stores the groups that escaped in it, and those that were shown through no fault of theirs.

**Test.** `test_every_webhook_hears_of_it_once_and_the_row_stays_open` in `tests/casework/test_escapes.py`. The next
test there has the lapse.
