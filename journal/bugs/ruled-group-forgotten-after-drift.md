# A ruled group that had changed accounts was new when it returned

**Found by** the tester of clients, a model. It replaced nine of its twelve accounts after the verdict, stayed away
until its results expired, and came back with no verdict. The tester also suspected that a verdict given on a query
during a refresh could be orphaned.

**Cause.** The ledger had only the members at the verdict. The lead also read the ruled groups before the analysis, and
not after it.

**Fix.** When a version's memory drops a ruled group, the lead first writes its last members to the ledger. It reads the
ruled groups again just before it gives the ids.

**Test.** `test_a_ruled_group_keeps_its_id_in_old_ranges_and_is_known_by_its_last_members` in
`tests/casework/test_lasting_verdicts.py`.

Keeping ruled groups in every version's memory would need no write, but would make each version grow with every verdict
ever given.

**Cost.** One more read of the ledger before each version is published.
