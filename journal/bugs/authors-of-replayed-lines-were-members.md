# The authors of replayed lines were members

**Found by** a model that counted bystanders in generated scenes.

**How it showed.** Accounts passed for talkers by replaying real lines. Each line became a small flood, with its author in it.

**Cause.** The author sent the same text as they did, and they talk too.

**Fix.** Where most senders also replay other lines in several other rooms, whoever said it once and keeps to one room is left out. That removes about a third of such bystanders ([figures](../quoters.md#more-signs)).

**Test.** `test_the_authors_of_lines_that_roaming_accounts_replay_are_no_members` in `tests/detector/test_own_evidence.py`.
