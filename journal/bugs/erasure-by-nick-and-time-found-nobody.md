# Erasing by a nick and a time said done, and erased nobody

**Found by** the tester of the operator's tools, a model.

**Cause.** With a time, nicks were never tried.

**Fix.** The time picks whoever was showing the nick then. If that is nobody, or several, the command refuses.

**Test.** `test_each_listed_time_means_its_own_holder_also_of_a_nick` in `tests/erasure/test_finding.py`.
