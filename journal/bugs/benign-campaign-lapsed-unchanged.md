# A benign verdict on a campaign lapsed at once

**Found by** a model that tested casework. The next period sent `group.changed`.

**Cause.** The basis had only the long group's link, so the period's words all looked new.

**Fix.** The basis of a verdict on a long result also has the words that most of the group's acts have.

**Test.** `test_a_verdict_on_a_campaign_holds_in_periods_until_they_change_and_its_row_then_stays_open` in
`tests/casework/test_pools.py`.
