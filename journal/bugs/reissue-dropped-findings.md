# A long reissue dropped what had been found of clocks meanwhile

**Found by** the tester of the counting fixes, by reading. It was not shown on a running cluster.

**Cause.** A reissue starts with the findings of the head, and refreshes may be published while it runs. Its own
publication then put its older set in the head's place, so a later query or reissue could count a wrong relay's copies
twice.

**Fix.** The head takes the result's findings together with those that it has. A finding that the result already covers
adds nothing.

**Test.** `test_a_long_reissue_keeps_the_findings_of_the_refreshes_that_overtook_it` in
`tests/refresh/test_findings.py`, which failed before.

The reissue itself is still counted by the findings that it started with. The cost is one pass over the findings for
each version.
