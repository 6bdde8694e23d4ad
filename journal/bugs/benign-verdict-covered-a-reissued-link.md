# A benign verdict covered a link that a reissue added

**Found by** the tester of clients, a model, as a lead. Late lines gave a ruled group a link in the very range that had
been ruled on, and it stayed benign.

**Cause.** Only later ranges were compared with what the analyst had seen.

**Fix.** A later version of the same range is compared too. Verdicts of 0.3.0 keep their meaning.

**Test.** `test_a_benign_verdict_does_not_cover_a_link_that_a_reissue_adds` in `tests/casework/test_kept_cases.py`.
