# An erased person's nick stayed in reasons, the audit log and the allowlist

**Found by** the tester of the operator's tools, a model.

**Cause.** The words to mask came only from retained messages, and the allowlist lost only the names that results use.

**Fix.** The words also come from versions and cases. Each leaves the allowlist unless it is somebody else's name. A
case's `origin` had the name that its list was filtered by, and that is masked too.

**Test.** `test_a_nick_that_only_a_case_remembers_finds_them_and_leaves_reasons_the_log_and_the_allowlist` in
`tests/erasure/test_finding.py`.
