# A verdict took in somebody who warned

**Found by** a model that tested casework. Somebody pasted a flood's line 20 s before a period's end, and said 25 s later that it was a scam. A verdict that took in newcomers banned him for good, even one that was given after his comment could be searched.

**Cause.** Both the test of a candidate and its later reviews went by messages up to the end of the range only.

**Fix.** A candidate is judged by all that is sealed at that moment, and the addition notes how far that was. A review counts other words up to that time, or up to five minutes after the first post in the range if that is later.
The five minutes were chosen, and not fitted. They count from the first post so that a raider who has been at it for longer is not released by saying hello.
A name may pass to somebody else after the range, so the people are now looked up under the names that they have at the end of what is read.

**A second fix.** A single post waited only 15 s for a comment, so somebody who warned later was banned until the next version. We had thought that a longer wait would delay every ban of a raid.
But an account that posts again is taken at once, and one that does not is doing no further harm. So a single post now waits for the same five minutes, and a range in which one waits no longer holds up later ranges.
`test_a_strangers_single_post_waits_for_the_comment_that_follows` has a warning that comes 275 s after the post. It now runs for longer, and in the tests of a release and of the cap the newcomers post twice, since they must be taken at once.

**What is left.** Somebody who pastes the line twice before their warning is sealed is banned until the next version that is not interim. Until then, their messages are a raider's.

**Cost.** An account that posts once is banned up to five minutes later, or with the next version. Where ranges do not overlap, each addition's people are read once more, after the next version.

**Tests.** `test_words_that_are_sealed_by_the_verdict_count_though_they_come_after_the_range` and `test_words_soon_after_a_newcomers_first_post_release_them_and_later_ones_do_not` in `tests/casework/verdicts/test_newcomers.py`.
