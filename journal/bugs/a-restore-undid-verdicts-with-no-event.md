# A restore undid verdicts with no event

**Found by** a model that read the code of verdicts. A ban tool kept verdicts that the restored cluster did not have.

**Cause.** The restore read nothing of later verdicts.

**Fix.** It compares the backup's with those in the old SQLite ledger and in later backups, and logs an event for each that differs. It logs none for a trial or while the old cluster answers, since that would lift real bans. [Without the old ledger](a-restore-without-the-ledger-sent-no-events.md), it can tell only of the groups that a backup knows.

**Test.** `test_a_ban_tool_is_told_of_the_verdicts_that_a_restore_undoes` in `tests/casework/test_verdicts_in_outages.py`.
