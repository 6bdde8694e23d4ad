# Access that can be taken away

## The problem

Every host's `node.json` held the admin's token, so a drained host's copy still listed every message. Its certificate also
opened etcd and the peer port for ten years. Analysts shared one token, and nothing recorded who looked at what.

## How a node knows that a token still counts

| Option | Why not |
|---|---|
| Ask the ledger on each call | A cross-region round trip before every read and every batch of records |
| Watch the table | A cut-off node hears nothing, and would honour a revoked token for ever. It is also another stream from each node |
| Ask only when a call finds the copy old | Free when idle, but a client that polls 1,000 nodes at random always finds it old |
| Tokens signed by the authority, which expire | `shoal up` has no authority, and revoking takes as long as a token lives |
| **A lease: read an empty stamp every 2 s, and trust the copy for 5** | Chosen |

An idle node already read from etcd every 2 s, to notice a paused member, and the stamp takes that read's place. The first
try read it every 1.5 s, to be sure of coming first. That cost a third more reads, so the other read moved to 2.5 s instead.

| 12 idle nodes, by etcd's own counters over 30 s | Calls a second |
|---|---|
| Before | 6.0 |
| The stamp every 1.5 s | 11.2 |
| The stamp every 2 s | 9.2 |

Three of those calls are the members' supervisors, whatever the cluster's size. On six hosts over TLS, ten revocations
reached every node in 0.7 to 1.8 s.

The price is that ingest and `/metrics` stop when the ledger has been away for 5 s. Sparing the roles that read no user's
data was considered, but a revoked relay can still plant evidence, and one rule is easier to trust.

## Hosts

The peer token added nothing to mutual TLS, and could not be taken from one host, so it went. Checking that the roster lists
the certificate's address is not enough: several nodes share a machine, and an address can come back. So serial numbers are
revoked too. Each node notes its own in the ledger, which lets a drain through the API revoke it with no operator's folder.

A certificate that etcd takes can write a token into the table.

| Option | Why not |
|---|---|
| etcd's own users | Its JSON gateway ignores a certificate's name, so each host would need a password, and someone the root's |
| A proxy in the supervisor | Every ledger call of 1,000 nodes would pass through one Python process |
| Signing the table | An old table could be written back, and the roster and verdicts would stay open |
| **etcd's revocation list** | Chosen. It is read at each handshake, so the supervisor only rewrites a file |

The list leaves open connections alone, so members restart in turn. Each was out for 1.2 to 1.3 s, and the slowest read
of `latest` on five nodes, polled every 50 ms throughout, took 0.06 s; 0.16 s in another run. This was not tried with
hundreds of nodes reconnecting. A member restarts on its own disk: the usual wipe and rejoin would copy the whole ledger
for no reason, since the disk never left the supervisor's sight.

A member's certificate is not revoked with its host's node, even when the host seems gone. If the host came back, the
member could hold the newest log, be chosen to start first, and be refused by the others.

## The audit log

| Option | Why not |
|---|---|
| All of it in the ledger | It grows without bound, in the one store that must stay small |
| A file on each node, copied to its neighbours | Reading asks every node, and drains and repair need a second implementation |
| **A short tail in the ledger, packed into objects** | Chosen. Repair and drains already look after objects |

Each writer numbers its batches, so the packer deletes exactly what it has read, with one call for each writer. Keys by time
would need one call, but would lose a batch from a node with a slow clock. Polling would drown the log, hence the counts.

## Webhooks

The lead does not send them, so a slow receiver cannot delay a refresh. One node follows the published versions, and its
place in the ledger lets the next take over. A group's `tracking` cannot say whether it was sent: a reissue calls it `new`
again. So each webhook keeps the ids that it has dealt with.
