# A kept case lacked a member's messages from after an erasure

**Found by** the tester of the operator's tools, a model.

**Cause.** A case was cleared of everybody who had been erased since its range began, in case its result had been read
before that.

**Fix.** It is cleared only by the erasures that had not ended when the result was read.

**Test.** `test_a_case_that_is_kept_after_an_erasure_has_what_they_have_said_since` in `tests/erasure/test_finding.py`.
