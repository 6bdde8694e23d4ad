# Names stay out of the ledger's files, because their values are encrypted

## The problem

The ledger held people's names in the allowlist, in verdicts' reasons, in the members of ruled groups and in the loose audit log.
etcd keeps replaced values in its log and its free pages. So every erasure compacted and defragmented each member, wrote up to
64 MB of filler, and deleted segments of a running member's log. That is the riskiest code that we have, and its time grew with the
whole ledger: 9 s at 46,000 seals, and 107 s at 1,158,000.

## The options

| Option | For | Against |
|---|---|---|
| Keep purging | It exists. | The risk and the pause come with every erasure. |
| Move each such value to an object on a crew, with a pointer in the ledger | It is the obvious reading of "no names in etcd". | Every report needs the allowlist, so losing one crew of three would stop all reports. Every audited call would wait for two more disks. Each kind of entry needs its own catalog, repair and collection of garbage, and a verdict could no longer be written in one step with its event. |
| **Encrypt the values, and keep the key on the nodes** | One layer serves every kind of entry, present and future. Scans and atomic writes stay. The key is on every node, so it is there whenever any node is. | An erasure must encrypt every private value again. A ledger without any node's disk no longer has its verdicts. |

We did not build the second. Its availability ruled it out, and no measurement would change that.

## How it works

Each generation of the key is the hash of the one before. A first sketch drew a new random key at each erasure, which would have to reach two disks and
then every node each time. With the chain, a key is distributed once in a cluster's life, and a node that was away catches up by itself.

Three things that we had not foreseen:

- **A write can land after its key has gone.** A paused node may send a new entry under the old generation. So a swap can now depend on several
  keys, and every private write depends on the entry that names the generation. The same lets 126 values be encrypted again in one write.
- **Verdicts show their revision to clients.** Encrypting again would have given every open page a conflict. So the stored value carries the revision of the
  write that made it, and the layer translates.
- **A SQLite ledger's server can outlive a rolling upgrade.** That of 0.4.0 silently ignores the further conditions. A client tests for that once on each
  connection, and ends an old server, which is then started again from the new release.

## Numbers

Three local etcd members shared three cores on a busy machine. Values had 400 to 500 bytes. Each figure is from one run, except the first row's two.

| | Plain | Encrypted |
|---|---|---|
| One write, ms | 2.4, 1.9 | 2.2, 2.0 |
| A scan of 20,000 verdicts, s | 0.39 | 0.50 |
| Dropping history, empty ledger, s | 3.8 | 0.13 |
| Dropping history, 20,000 verdicts, s | 3.6 | 3.0 |

So an erasure's cost here now follows the number of verdicts, and not of windows, and the ledger never pauses for it. With 100,000 verdicts it would take 15 s,
and each kind of entry would then need generations of its own.

The purge stays for one use: the end of the upgrade from 0.4.0, whose files have plain values.
