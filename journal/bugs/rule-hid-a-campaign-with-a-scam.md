# A rule hid a campaign that added a scam

**Found by** a model that tested casework. Its row left the open queue with the hour's long result.

**Cause.** A long group's keywords may be only its link. The words that most acts had were taken as known, and never put
to the rule.

**Fix.** Those words count as keywords of a long group, and an escape in a period counts in long results.

**Test.** `test_a_rule_does_not_hide_a_campaign_that_adds_words_to_its_link` in `tests/casework/test_pools.py`.
