# Erasing by nick missed a kept case whose version had expired

**Found by** the tester of the operator's tools, a model.

**Cause.** The search went through versions only.

**Fix.** It reads the kept cases too, with the names and nicks in their messages.

**Test.** `test_a_nick_that_only_a_case_remembers_finds_them_and_leaves_reasons_the_log_and_the_allowlist` in
`tests/erasure/test_finding.py`.
