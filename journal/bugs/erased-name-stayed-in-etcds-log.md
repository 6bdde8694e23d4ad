# An erased name stayed in etcd's write-ahead log

**Found by** the project's own limits, which admitted it.

**Cause.** Compacting and defragmenting clear etcd's database, but no call empties its log, which rotates only after 64
MB.

**Fix.** Each member's supervisor fills the segment with transactions whose condition fails, waits for a snapshot, and
removes the segments that etcd has unlocked. Snapshots now come every 250 writes and not every 10,000. The member serves
throughout. An erasure on etcd takes 5 to 12 s longer.

Restarting each member on an empty disk was tried first. It was sent the old writes again, and each restart leaves the
ledger one failure from stopping. Overwriting the name cannot work, since the records' checksums are chained.

A supervisor of 0.3.0 never answers, so until the upgrade is finished an erasure waits 30 s and says what is left.
Finishing purges again.

**Test.** `tests/ledger/test_etcd_history.py`, and the etcd run of the first test in `tests/erasure/test_erasing.py`,
which no longer excuses the log.
