# An erasure skipped objects that could not be read, and said done

**Found by** a model's review of the design. The person came back with the disks.

**Cause.** An object that no node listed was taken for expired, and a version that could not be searched for one without
the name.

**Fix.** Only the ledger can say that an object has expired. Otherwise the erasure waits and names it, if possible
before it begins. An object that is lost for good therefore holds erasures up until it expires. A restore knows which
objects can never come back, and marks those.

**Test.** `test_nothing_is_erased_or_said_to_be_while_a_version_cannot_be_read` in `tests/erasure/test_finding.py`.
