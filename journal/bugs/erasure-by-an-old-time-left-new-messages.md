# An erasure by an old time left the person's newer messages

**Found by** a model that tested the operator's tools. After a restore, a time from an earlier result gave "done" with 0 messages, and all eight stayed.

**Cause.** For any time before the retained aliases, the erasure assumed that the name had changed hands since.

**Fix.** It assumes so only if the request would be in doubt without a time, or if no result of 0.5.0 or later has the person at that time. Otherwise a freeing would have been noted.

**Test.** The last in `tests/erasure/test_kept_members.py`.
