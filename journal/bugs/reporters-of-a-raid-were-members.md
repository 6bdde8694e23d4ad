# People who reported a raid became its members

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** Eight regulars pasted a lure once to ask the moderators about it. All eight were members, and were exported as coordinated. Three would have been left out.

**Cause.** Each guard against talkers asked whether nearly all members say little else, and counted the talkers among the members. So enough of them switched it off. Fifty could even make the judge take the raid for a crowd.

**Fix.** Each person is compared with a core that is known by its own number, before the judge sees the candidate. See [the design](../quoters.md).

**Test.** `test_from_one_to_fifty_reporters_are_left_out_and_the_raid_is_whole` in `tests/detector/test_quoters.py`.
