# A long result took in a quoter whom the period left out

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** A regular quoted a lure and wrote "scam", and nothing else in that hour. They were a member of the long result's group only.

**Cause.** The long pass sees only summaries, which do not show added words. Its one rule for answers needed other talk in the same hour.

**Fix.** It reads some posts of each script again, and asks the rule that periods use. Since members now depend on those posts, the central check fetches them from any seat's lanes, as a cluster does.

**Test.** The `long` cases of `tests/detector/test_quoters.py`.
