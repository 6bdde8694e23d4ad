# Shortened quotations made a group in a long result

**Found by** the model that wrote the rule for quoters.

**How it showed.** Thirty regulars who sent the same cut-off quotation of a raid were reported as a campaign, in 3 of 25 days of the Gitter history.

**Cause.** They were no actors in the raid's candidate, so they were never compared with it. In their own candidate they were the core.

**Fix.** `detector/long/retelling.py` compares the candidates' refrains, from the posts that are read again anyway. None of those 750 people is in a group now, against 88. It costs up to four more sums in a long pass.

**Test.** `tests/detector/test_retelling.py` tests the rule by itself. About 50 scenes over generated chat did not show the fault, and the real chat is not in the repository.
