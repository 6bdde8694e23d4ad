# The text of a window that could not be sealed outlived `--retain`

**Found by** a model that tested the operator's tools, by reading. A test then found the text on disk after its time had expired.

**Cause.** A window's batches went only once it was sealed, or once its aliases had expired too, which takes twice as long.

**Fix.** When such a window passes the floor, its batches are rewritten with only their aliases. It can still be sealed with those if its crew returns.

**Test.** `test_the_messages_of_a_window_that_cannot_be_sealed_expire_before_its_aliases` in `tests/cluster/test_last_copies.py`.
