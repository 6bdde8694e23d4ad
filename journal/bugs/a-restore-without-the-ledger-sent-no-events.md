# A restore without the old ledger sent no events

**Found by** a model that read the code. A ban tool kept later verdicts. With a later backup as `--since`, the warning was dropped too.

**Cause.** Only verdicts that were known to differ got an event, and a later backup was taken for the last word.

**Fix.** Every group that a backup knows gets one, and the warning stays. A group that was first ruled on after the last backup still gets none.

**Test.** `test_a_restore_without_the_ledger_tells_a_ban_tool_of_every_group_that_a_backup_knows` in `tests/casework/test_verdicts_in_outages.py`.
