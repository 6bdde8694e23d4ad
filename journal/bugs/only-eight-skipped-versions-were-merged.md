# Only eight skipped versions were merged back

**Found by** us, and admitted in the manual. After more than eight versions that could not be read, a group that only an
earlier one knew kept its stop-gap id for good, and so lost its verdict's past.

**Cause.** The list of skipped versions was cut, to bound the fetches.

**Fix.** The list keeps every retained one. With more than eight, the holders are first asked which they have.

**Test.** `test_a_skipped_version_is_merged_back_however_many_were_skipped_after_it` in
`tests/refresh/test_tracking.py`.
