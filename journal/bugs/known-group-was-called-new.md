# A known group was called new

**Found by** models that tested casework and followed the guides. The return of a ruled group raised no event.

**Cause.** Each series was tracked without the other, and expiry kept only one of a record's two pasts.

**Fix.** Both pasts outlast expiry, and a group's history takes in the other series.

**Test.** `test_a_ruled_group_of_both_series_is_announced_when_it_returns` in `tests/casework/test_pools.py`.
