# A key file that could not be read was overwritten

**Found by** a model that tested saving and sealing. After one read error at a start, the allowlist and all verdicts were gone,
and status was healthy.

**Cause.** Any error counted as an empty file. The node then said that it had no key, and a new key was written over the old.

**Fix.** The file is read before every write, and what it has is kept. A node that cannot read it gives no answer in a search for
the key, so the key is not given up.

**Test.** `test_a_key_file_that_cannot_be_read_is_not_written_and_its_key_is_not_given_up` in
`tests/erasure/test_ledger_names.py`.
