# A case from a long result was never completed

**Found by** a model that read the known issues.

**Cause.** A further case came from the range's reissue, and only the newest long result is made again.

**Fix.** It is kept from the newest long result, once that has read windows which the case lacks.

**Test.** `test_a_case_from_a_long_result_is_completed_from_a_later_one` in
`tests/casework/test_verdicts_in_outages.py`.
