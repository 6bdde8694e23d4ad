# Shares in reasons were shares of something else

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** "All of the messages carry a link" when 30 of 48 did. A long result said that 100% of the posts were the first in their room, when 10% were.

**Cause.** One message of each member was read. The long pass counts visits, and called them posts.

**Fix.** Every message of a group is read for its reasons. A long result's sentences say "visits" where they count those, and give plain figures where the judge's are smoothed. Averages are called averages, and "all" and "none" are exact.

**Test.** `test_the_figures_from_which_reasons_are_chosen_are_true` in `tests/detector/test_true_reasons.py`.
