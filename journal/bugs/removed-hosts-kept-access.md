# A host that had been removed kept some access

**Found by** the project's own known issues.

**How it showed.** After `DELETE /v1/nodes/NAME`, or a drain that was not waited for, the host's etcd member could still write the ledger. The secret of a drained node of `shoal up` still opened links.

**Cause.** Only the command revoked a member, and nodes read their shared secret once.

**Fix.** The call notes the member in the ledger, and the cluster revokes it once the node has left and most members run without it. Nodes read the secret from their
configuration for each link, and `shoal up` or the drain writes a new one. A secret for each node was rejected, since nodes are added by copying a configuration.

**What stays.** The secret is kept while a node is silent. A model that tested this fix had a paused node of 0.5.0 cut off by the change.
With `--keep-etcd` the host is not removed. A member of etcd takes part in every write, so no certificate can keep it from writing.

**Test.** `tests/access/test_removed_over_http.py`.
