# A restore brought back revoked tokens and erased people

**Found by** the project's own limits, which admitted it. Certificates that were issued after the backup also stayed valid.

**Cause.** The only record was in the ledger that had been lost.

**Fix.** The commands that revoke or erase copy the ledger's hashes to the operator's folder and to its backups. A restore
joins every record that it can find, with the old ledger itself if that is left. Records are of one cluster if they share a
token's hash, since a path can be used again and another cluster's erasure would destroy a stranger's messages.

The restored ledger gets the erasures' entries, and the cluster takes each through its usual steps before it answers.
Repeating the request was rejected: it may give a name that the person took only after the backup. A new authority for each
restore would need no record of certificates, but every client's folder would stop working.

A tester of this fix, a model, found two ways ahead of the erasures. Webhooks did not wait for them, and release 0.3.0 could start the folder
without them. A node that started during the last one did not wait either. The ledger now says which step is due, and such a seed has the new level.

If the cluster, the operator's folder and the backup's records are all lost, nothing shows that anything was withdrawn.

**Cost.** Each of those commands makes one more call, which the audit log shows.

**Test.** `tests/cluster/test_withdrawals.py`.

## Three later faults

Testers of the operator's tools, who are models, found these. Each has a test in the same file.

- An erasure was skipped if the backup had another with the same number, as two clusters from one backup do. Now the entry decides, and not its number.
  One that was asked for again by hand is still skipped, or it would take the name's later holders out of the results.
- A new backup did not get the records that the operator's folder had, so it knew of no erasure that the ledger had forgotten. Now it gets them.
- A restore crashed if the admin's token and 500 more had been revoked, since it looked the admin's name up in the list that it had just cut.
