# A ruled group returned without its verdict in an outage

**Found by** the model that wrote the group records, and shown by one that tested casework.

**Cause.** Only the records knew a ruled group's members, and three nodes keep them all.

**Fix.** While they do not answer, the verdicts' member lists and cases stand in. Reading those may hold up a result for
five seconds. If they cannot be read either, the group still gets a stop-gap id.

**Test.** `test_a_ruled_group_is_known_by_its_member_list_while_the_records_are_away` in
`tests/casework/test_verdicts_in_outages.py`.
