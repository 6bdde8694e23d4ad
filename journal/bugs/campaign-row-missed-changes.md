# A campaign's row missed a new link, an escape and its last time

**Found by** a model that tested casework. Bots phished for three quarter hours under a closed row.

**Cause.** The row showed the last long result unless a later period had new members.

**Fix.** A row shows the newest period, unless a later long result has news.

**Test.** `test_a_verdict_on_a_campaign_holds_in_periods_until_they_change_and_its_row_then_stays_open` in
`tests/casework/test_pools.py`.
