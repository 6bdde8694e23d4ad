# Sending a few lines closed every gap of their relay

**Found by** a model that tested clients and feeds. After `shoal send rejected.jsonl`, a relay was complete with 600 of 900 messages.

**Cause.** A sender vouched from the beginning of time.

**Fix.** Files vouch for the time that they cover, and in a known gap only if they have lines there. [The decision](../watermark-sources.md) has the rule and its limits.

**Test.** `test_a_follower_vouches_for_what_it_read_and_a_lost_log_closes_its_gap` in tests/cluster/test_vouching.py.
