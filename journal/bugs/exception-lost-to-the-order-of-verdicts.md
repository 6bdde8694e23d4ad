# A withdrawal passed for taking back an exception

**Found by** the test that compares verdicts with a model, which failed once in CI and then in one of six runs side by side.

**How it showed.** A crew was ruled on, and just afterwards one of its former members was left out of a verdict on its splinter. The two came together again, the crew's verdict was withdrawn, and the next verdict covered that person.

**Cause.** Nothing recorded that an analyst had included somebody. It was inferred if the group's own last verdict covered them and came after the exception. Times are whole seconds, so ties went by the ledger's revisions, which the withdrawal reversed. The inference was also wrong without a tie, since a repeated verdict goes on covering people who are not shown. The late long result in the log played no part.

**Fix.** A member list stores, for each person who is included, the verdicts whose exceptions were overridden. Two groups' verdicts are never put in order. The field is optional, so earlier releases pass over it. A verdict that names every member now looks for its kin too, but does without them if they cannot be read.

**Test.** The tests of a crew and its splinter in `tests/casework/test_exceptions.py`. The model's test now also waits for each reissue and for the expiry, so that a seed always rules on the same versions.
