# A long result checked only about 500 quoters

**Found by** the model that wrote the rule for quoters.

**How it showed.** Beyond that number, those who quoted a campaign could be its members.

**Cause.** The long pass read a sample of each candidate's posts, and kept everybody whom it had not read.

**Fix.** If the sample has a quoter, it reads the posts of all that candidate's talkers who seldom posted. That costs one more reading, which grows with the campaign.

**Test.** `test_a_long_result_leaves_out_more_quoters_than_its_sample_holds` in `tests/detector/test_quoters.py`.
