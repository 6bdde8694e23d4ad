# `shoal analyze` dropped a busy name's lines

**Found by** the testers of the central run and of files, both models.

**Cause.** The temporary cluster stretched its window to days, and kept a name's quota at a few MiB a window.

**Fix.** Quotas protect senders from each other, and a user's own files have one sender. That cluster is now `single_use`, and has none. Its query also takes its own vote on clocks, since no
refresh will. **Cost.** Files that do not fit in memory now fail the command, where they lost lines.

**Test.** `test_a_busy_name_in_a_long_export_meets_no_quota`.
