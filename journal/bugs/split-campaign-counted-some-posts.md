# A query that split a campaign counted only some posts

**Found by** the model that recounted the figures in reasons.

**How it showed.** A group of 14 accounts had 46 messages, and they had posted 88.

**Cause.** It counted only the finds of which it was stitched. In other quarter hours its accounts were in a larger find.

**Fix.** A group counts its members' acts in every find that has its link or its words.

**Test.** `test_a_query_that_splits_a_campaign_counts_all_of_each_members_posts` in `tests/detector/test_true_reasons.py`.
