# A reissue was compared with a group's latest words

**How it showed.** Renames came late, after a group had changed most of its members and then its words. The reissue got another id than the later ranges.

**Cause.** Members were compared with the nearest range, but words only with the last.

**Fix.** A group also keeps the words of its earlier ranges, once for each stretch in which three quarters of them stay the same.

**Wrong guess.** Keeping words only when one range differs much from the next would forget a text that changes word by word. Each stretch is compared with its first range.

**Test.** `test_a_reissue_for_late_renames_has_the_id_of_a_group_that_has_changed_since` in `tests/refresh/test_tracking.py`.
