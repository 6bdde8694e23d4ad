# A verdict took in a harmless crowd whose line its bots had also posted

**Found by** a model that tested the fixes to verdicts. Twenty bots posted a scam, and also entered a raffle. Their verdict took in newcomers, and banned all 30 people who entered the raffle in the next period.

**Cause.** A verdict's script was every line with the group's keywords that a quarter of its members had posted. Another group was taken to have that script if it shared any one link. Showing a crew's further scripts made that usual.

**Fix.** If most of the ruled posts link to one site, those that link only to other sites are not part of the script.

**What is left.** A side line with no link is still learnt, and so is one that is most of the crew's posts. To end that, the analyst would have to choose the script, which was not built.

**Test.** `test_a_line_that_the_core_posts_on_the_side_of_its_link_is_not_its_script` in `tests/casework/verdicts/test_ruled_script.py`.
