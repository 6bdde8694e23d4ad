# Queries stayed refused after read errors had passed

**Found by** a model that tested the core, with a period of 2 s.

**How it showed.** After some seconds of read errors on all nodes, later queries got 409 for the rest of the run, and every version said `clocks_capped`.

**Cause.** By reading, the lead searched windows that had come back only when no refresh was due. With a short period, or while it shed work, that time never came.

**Fix.** Every review tries those windows too. That can lengthen a review by one search.

**Test.** `test_a_lead_with_no_time_between_refreshes_still_searches_a_window_that_is_back` in `tests/identity/test_twin_searches.py`.
