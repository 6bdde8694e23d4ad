# Random kills starve the refresh

A model that tested stress killed one node of six at a time, in shuffled rounds, and no result came until the kills stopped. **It is not fixed.**

A run's log shows no time wasted between attempts: each of eight was ended by the next kill. Fewer seats do not help on separate machines, since a team of half the size is hit half as often and takes twice as long.
The cure is to [replay a lost seat's messages to its mate](../churn.md). It was not built: a seat's payloads depend on early work that the mate lacks, and the lead can be lost too.

`test_an_attempt_outlasts_a_killed_seat` is expected to fail.
