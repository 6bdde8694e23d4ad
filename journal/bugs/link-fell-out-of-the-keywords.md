# A lure's link fell out of its keywords

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** One regular warned of the link of a lure of fifty words. The group's keywords then lacked it, so look-ups and related groups missed it.

**Cause.** Keywords were the twenty most surprising words, and one use outside the group put the link behind every word that nobody else said.

**Fix.** A link that most acts have is kept wherever the list is cut: for a candidate, a joined group, a query and a long result.

**Test.** `test_the_link_of_a_long_lure_is_a_keyword_however_many_warn_of_it` in `tests/detector/test_true_reasons.py`.
