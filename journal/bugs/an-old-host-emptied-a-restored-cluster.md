# An old host emptied a restored cluster

**Found by** a model that tested the operator's tools. One old host still ran, with no data, while a backup was restored
at the same addresses. The cluster came up with none of the backup's 2,784 messages, and a revoked token worked again.

**Cause.** A restore keeps the old authority, so that clients' folders go on working. The old hosts' revocations were
only in the ledger that had yet to be written, so the new etcd let the old node found a cluster. The first new node took
any calendar for its own, and deleted the backup's entries. The new etcd also had the old one's cluster id.

**Fix.** Each founding and restore on hosts has a random identity. It is in every host's certificate, so one check in
`client_context` covers each call to a node, to etcd and between members, and a node checks it on each link that it
takes. It is also etcd's cluster token. A host of an earlier release checks nothing, so the members' folders have
the revoked certificates too. They were first put in `etcd.json`, but 0.6.0 refuses a field that it does not know, and it must
be able to run a cluster that is restored at level 6. For the same reason such a cluster gets no identity. A seeded node stops, and keeps its seed, unless the ledger's last restore is its own.

We tried to have etcd check the identity, with `--client-cert-allowed-hostname`. In 3.4.23 its JSON gateway then fails
its own handshake, and answers every call with 503. An intermediate authority for each cluster would do, but the
authorities that exist have a path length of 0.

**Left.** A host of 0.6.0 or earlier whose certificate is on no record can still write to the new etcd. If it founds a
cluster there, the restored nodes stop and say so. A cluster from an earlier release keeps the empty identity, a recovery
keeps the identity and has its own number, and receipts and spools carry none.

**Test.** `tests/cluster/test_strangers.py`, and `test_a_seed_is_kept_and_refused_if_the_ledger_holds_another_cluster` in
`tests/node/test_seed.py`.

The finder's script reads the restored cluster with the old admin's token, which a restore now replaces if it cannot read
the old ledger. It was therefore run with `--keep-tokens` added to its restore, and passed. Nobody else has checked that change.
