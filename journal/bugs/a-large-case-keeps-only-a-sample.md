# A large case keeps only a sample

This bug is open.

**Found by** a model that compared the promises of release 0.6.0 with earlier ones. If a group's messages take over three tenths of a node's memory as JSON, its kept case has only some of each member's. The rest are counted in `messages_omitted`, and are gone once they expire.

**Cause.** A case is one object, which is built, read, compared and rewritten for an erasure whole.

**What we tried.** We only read the code. A fix would store the messages in parts that the case's pointer lists. Repair, backups, erasure, the index of cases and the download would all have to go through those parts, and we had no time to change and test them all.

**Test.** `test_a_kept_case_has_every_message_however_many_there_are` in `tests/casework/test_floods.py` is expected to fail.
