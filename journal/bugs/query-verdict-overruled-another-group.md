# A verdict on one group of a query overruled another group's

**Found by** the tester of the fixes to verdicts, a model. A query found two crews in a version's one group. Ruling the
smaller benign made the whole group benign, for good.

**Cause.** [Joining a verdict given during a refresh](verdict-during-a-refresh-was-orphaned.md) took any recent group,
also one that the query had known.

**Fix.** A query's answer says up to which version it knew, in `ids_from`. Only groups that began later are joined.

**Test.** `test_a_group_that_was_ruled_on_in_a_query_while_a_version_named_it_is_joined_to_that` in
`tests/refresh/test_tracking.py`.
