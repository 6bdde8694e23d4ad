# An open row closed by itself

**Found by** a model that tested casework. A crew posted a phishing link for one quarter hour.

**Cause.** The verdict was compared only with the last range.

**Fix.** A record has the keywords of its last 32 ranges, and its verdict's summary keeps each change until the next
verdict.

**Test.** `test_a_verdict_on_a_campaign_holds_in_periods_until_they_change_and_its_row_then_stays_open` in
`tests/casework/test_pools.py`.
