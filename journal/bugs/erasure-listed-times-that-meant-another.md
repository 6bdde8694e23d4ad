# An erasure listed times that meant the other holder, or cut them off

**Found by** the tester of the operator's tools, a model. The printed time, given back as `--at`, destroyed the earlier
holder's messages.

**Cause.** A holder's first instant was rounded to the millisecond, and each entry was cut at 32 characters.

**Fix.** Times are printed exactly, entries whole, and the newest 50 holders are listed. A time at which nobody is known
to have had the name is refused.

**Test.** `test_each_listed_time_means_its_own_holder_also_of_a_nick` in `tests/erasure/test_finding.py`.
