# An erasure refused a stranger's lines from before she had the name

**Found by** the tester of the operator's tools, a model. His relay was behind a split, and all 20 of his lines were refused as hers.

**Cause.** A name with no other known holder was hers for all earlier time. That took "unknown" for "absent". A restore that made the
erasure again could have taken an earlier holder's messages from the backup in the same way.

**Fix.** An erasure lists the times at which each such name was not yet hers, or not again, and claims nothing in them.

**Test.** `test_her_other_names_erase_none_of_their_other_holders_and_shut_out_no_earlier_one` in `tests/erasure/test_finding.py`.
