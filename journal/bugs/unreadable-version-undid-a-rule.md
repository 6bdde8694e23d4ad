# An unreadable version undid a rule for good

**Found by** a model that tested casework. Three nodes died just as a version was published.

**Cause.** The version was noted as decided with nothing hidden, and every later one took that for an escape.

**Fix.** It is noted as unread, counts against nobody, and is decided once it can be read.

**Test.** `test_a_version_that_cannot_be_read_is_decided_once_it_can` in `tests/casework/test_escapes.py`.
