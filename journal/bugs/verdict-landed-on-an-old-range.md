# After many reissues a verdict landed on an old range

**Found by** the tester of clients, a model. With 21 reissues, a verdict that named no result took its basis and its
case from an old range.

**Cause.** The search stopped at the first page of versions that had the group, and reissues come after newer ranges.

**Fix.** It goes on through all versions unless the newest range has the group.

**Test.** `test_a_ruled_group_keeps_its_id_in_old_ranges_and_is_known_by_its_last_members` in
`tests/casework/test_lasting_verdicts.py`.
