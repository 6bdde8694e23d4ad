# A query dropped raiders who stopped early

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** Five of twenty raiders stopped after a quarter hour. The periods had all twenty, and the hour's query fifteen.

**Cause.** Anybody in under a third of a crew's finds was taken for a bystander, whatever they had posted.

**Fix.** One find is enough if its members post a link or a script, or post repeatedly, unless the person is a regular member of another crew.

**Test.** `test_raiders_who_stop_after_the_first_part_stay_in_their_group` in `tests/detector/test_long_range.py`.
