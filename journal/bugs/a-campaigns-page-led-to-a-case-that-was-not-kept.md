# A campaign's page led to a case that was not kept

**Found by** a model that tested the console in a browser. Two hours after a long result, a campaign's page said that no such case was kept, or showed another result.

**Cause.** Evidence that lacked members was taken to come from a kept case. It also lacks those whose messages have expired.

**Fix.** The page moves only to a case that exists, is of the same range and has other members. Members without messages keep their rows, so that they can be left out.

**Test.** `test_a_campaign_opens_with_every_member_after_part_of_it_has_expired` in `tests/node/test_console_expiry.py`.
