# Events about one id overtook each other

**Found by** a model that tested casework. Two people had used one id in turn, in two groups. After a receiver's outage, one group's ban arrived before the other's earlier release, and the ban tool lost the id for good.

**Cause.** Events kept their order only between groups that shared people, but the ids that join and leave the ban list are worked out across namesakes.

**Fix.** Groups whose people share a name or an id keep their order too. An event that a receiver refuses therefore holds up a few more.

**Test.** `test_the_events_of_groups_whose_people_had_one_id_in_turn_keep_their_order` in `tests/casework/verdicts/test_decision_log.py`.
