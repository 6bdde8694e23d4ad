# An erasure by an old time left the person's newer messages

**Found by** a model that tested the operator's tools. After a restore, a time from an earlier result gave "done" with 0 messages, and all eight stayed.

**Cause.** For any time before the retained aliases, the erasure assumed that the name had changed hands since.

**Fix.** A backup without messages has had the aliases since format level 5, so a time within their retention is no longer taken for an old one.

Our first fix also trusted the noted freeings for older times. A model that tested it showed that a name can pass on by a rename with no freeing, which is not noted, and the erasure then
destroyed the next holder's messages. So an older time still spares whoever has the name now.

**Test.** The last in `tests/erasure/test_restored.py`, and the last in `tests/erasure/test_kept_members.py`.
