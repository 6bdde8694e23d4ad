# A benign verdict on a query covered a link that the query did not show

**Found by** the tester of clients, a model. An analyst saw a chess club in one room, and the whole version, in which the same accounts spread a link, said benign.

**Cause.** Only later ranges and reissues of a version were compared with what she had seen.

**Fix.** After a verdict on a query, a new link or twice the members count in every range that ends after the query's start. Other keywords are still compared only
in later ranges, since a long query and a short version seldom rank them alike.

**Test.** `test_a_benign_verdict_on_a_query_covers_no_link_that_the_query_did_not_show` in `tests/casework/test_lasting_verdicts.py`.
