# A verdict given during a refresh was on no result

**Found by** the tester of clients, a model. An analyst ruled on a query's group as the period ended. The version had
those members under another id, with no verdict, and so did every later one.

**Cause.** The lead read the ruled groups before the verdict was noted, and the published id was the better match from
then on.

**Fix.** Whoever reads the memory matches groups that only a query has had against the groups that the last few versions
began, and notes the two ids as one group, as for a stop-gap id. The lead does so after it publishes, and the node that
takes a verdict after it notes the members. Each writes before it reads, so one of them sees the other.

**Test.** `test_a_group_that_was_ruled_on_in_a_query_while_a_version_named_it_is_joined_to_that` in
`tests/refresh/test_tracking.py` has the rule. The race itself was shown only by the tester's script.

My first fix read the ruled groups again just before publishing. That only narrows the race.
