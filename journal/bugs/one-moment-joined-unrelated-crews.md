# Crews that posted at one time became one group

**Found by** a model that tested casework.

**How it showed.** Crews that shared no word, and each posted once within 30 s, were one group. We drew 300 such scenes, and 36 had a join.

**Cause.** Groups are joined if one follows the other from room to room. Chance was reckoned as if both chose among all the network's rooms, so two that hit the same few rooms at once seemed to tour together.

**Fix.** Chance now also goes by the leader's own rooms and times, and a tour lasts a minute or more. None of the 300 scenes has a join. In 200 scenes of the judge's, four staged talks lost a part.

**Test.** `test_crews_that_hit_the_same_rooms_once_at_one_time_stay_apart` in `tests/detector/test_own_evidence.py`.
