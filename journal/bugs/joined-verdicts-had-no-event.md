# Joining a stop-gap id changed a verdict with no event

**Found by** a model that tested casework. A ban tool held 12 people whose standing verdict was benign.

**Cause.** The rulings of joined ids were merged on reading, and only writes had events.

**Fix.** The node that files versions writes the merged verdict with an event, as if the newer had followed the older.

**Test.** `test_a_ban_tool_is_told_when_two_ids_become_one` in `tests/casework/test_verdicts_in_outages.py`.
