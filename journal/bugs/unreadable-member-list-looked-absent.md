# An unreadable member list looked absent

**Found by** a model that tested casework. With three nodes down, the call answered 200 with no list.

**Cause.** It shared the reports' reader, which passes over such lists and then marks them as unknown.

**Fix.** It answers 503, unless the caller allows missing lists.

**Test.** `test_a_ban_tool_is_told_when_two_ids_become_one` in `tests/casework/test_verdicts_in_outages.py`.
