# An erasure destroyed a stranger's messages

**Found by** the tester of the operator's tools, a model. Erasing a name that only an old version knew took all 50
messages of whoever had since taken that person's first name.

**Cause.** The member was resolved against aliases that had expired, so the name looked as if it had never been freed.
`--at` with an old time had the same fault.

**Fix.** Freeings are read back from the results. Where none is known, the command refuses, and an old `--at` stops at
the oldest retained alias. See who-is-erased.md.

**Test.** `test_an_old_name_never_leads_to_whoever_has_the_persons_first_name_now` in `tests/erasure/test_finding.py`.
