# An etcd log that could not be read passed for blank or short

**Found by** a model that read every place that deletes a file. It was not seen on a cluster. Members that all look blank wipe
their disks and found a new ledger, and one that looks short does not start first.

**Cause.** A failed read ended the log, and a folder that could not be listed looked empty.

**Fix.** Both raise. The member stays silent and tries again, unless the others have a quorum and so every write.

**Test.** `test_a_log_that_cannot_be_read_passes_for_neither_blank_nor_short` in `tests/ledger/test_restart.py`.
