# One of two logs vouched for both

**Found by** a model that tested clients and feeds. With one feed stopped, a relay was complete with 1,000 of 1,800 messages.

**Cause.** A watermark named no source.

**Fix.** [Watermarks name their source](../watermark-sources.md), and each source's gaps count.

**Test.** `test_a_relay_with_two_logs_is_complete_only_when_both_are_and_a_restart_forgets_neither` in tests/cluster/test_vouching.py.
