# A rotated log was skipped because it began like an old one

The tester of clients, a model, found it. An old log held only a header. A later log with that header, started and rotated while
the feed was stopped, was never sent.

**Cause.** An old log was known by its first bytes alone, however few.

**Fix.** An old log is marked up to its end, or for 1 MiB, and a file that goes on past a short old log is read from there. The
same mistake took a short log for a copy of a longer one if both had a banner of 4 KiB. The rule for that was later
[replaced](shorter-log-taken-for-a-copy.md).

**Test.** `test_a_log_that_begins_as_an_old_one_did_is_read` in tests/feeds/test_follow.py.
