# A followed log without ids was miscounted

The tester of clients, a model, found it. Twenty-one lines counted as 41 around a copy and truncation, and twenty equal lines as
ten around a restart.

**Cause.** A made id ends in the row's number among its equals. Those numbers were lost at a restart, and rose when a short copy
was read again.

**Fix.** The numbers are written to the spool with the checkpoint, as an appendix that grows, because a flood would make the whole
table too large to write every 20 ms. A cursor marks each line of its first 4 KiB, so a short copy is known and not read.

**Test.** `test_lines_without_ids_count_once_each_through_a_short_copy_and_a_restart` in tests/feeds/test_follow.py.

**Cost and limits.** Up to 8 MiB of hashes in the spool of a log without ids.
