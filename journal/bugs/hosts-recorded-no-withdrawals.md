# A restore undid what had been withdrawn over HTTP on a cluster of hosts

**Found by** the project's own known issues.

**How it showed.** A token that was revoked over HTTP worked again after a restore, even if a host ran beside the operator's folder.

**Cause.** Only `shoal up` copied its nodes' notes to the backups.

**Fix.** Each host's folder says where the operator's is. `shoal host` copies the notes if that folder is on its machine, is its user's and is of its cluster.
A restore also finds the notes in a host's folder.

**What stays.** If no host can reach the backup and all are lost, nothing is left that knows. Refusing every such restore was rejected, since that is the case that backups are for.

**Test.** The second of `tests/access/test_removed_over_http.py`.
