# Far clocks past the sixteenth were dropped without a word

The documents admitted it. A further relay's copies counted twice, and one relay with random times could push out a real zone.

**Cause.** The head kept the 16 relays and errors that were seen last.

**Fix.** It keeps 40 errors, which is more than the world has zones, for some 400 relays. An error that two messages have shown comes before one that only one has. When the list is full,
results say `clocks_capped`. Status names a relay only for the error that a vote has borne out.

**What is left.** Each error has a range read as many messages again. Without a bound, one relay with random times could make a node of 2 GiB load a whole day, so there still is one.

**Tests.** `test_every_zone_is_kept_beside_a_relay_with_random_times_and_a_full_list_says_so`. `test_every_far_error_is_kept` now has 47 errors, and is still expected to fail.
