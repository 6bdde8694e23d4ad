# A host that has left must open nothing

## The problem

Draining a host revoked its node's certificate, but not its etcd member's. That key could write the ledger, and so add an
admin token. Clients checked no revocations, so a host that had left could collect their tokens at its old address.

## The etcd member

Putting the member's certificate on etcd's revocation list is not enough. etcd checks the list only when it accepts a
connection. Each member also calls the others, and takes Raft messages from the answers, which include proposals. So the
others now remove a revoked member from the cluster. Nodes call it too, so they refuse its certificate, from a list on their
own disk that they have before they first read the ledger.

| When a drained host runs a member | Why not |
|---|---|
| Warn, as before | The leak stays, under the defaults. |
| Move the member to another host | It needs etcd there, a new folder copied by hand, and a new address in every node's file. |
| Refuse to drain | It breaks scripts, and a lost host must be removable. |
| **Revoke it, and say that the ledger is a member short** | Chosen. Status is unhealthy until it is replaced, and `--keep-etcd` gives the old behaviour. |

Removing a member exposed a trap. After a power cut, members wait for word from every other, since a silent one may hold the
newest write. Two survivors would have waited for ever. A retired member is no longer waited for. At first a member noted
that only after the removal had succeeded, and a test that stopped both survivors in between left the ledger down.

## Clients

A list in `cluster.json` protects only the clients that are handed the new file, and feeds run for months on an old one. A
signed list would need the authority's key, which nodes do not have, though they revoke certificates by themselves. So a
client also asks up to five nodes before it sends its token, and believes half of the answers. One lying host can then
neither hide itself nor bar a sound one, unless it is one of only two that answer. This costs a command one round trip.

The check is a subclass of `ssl.SSLObject`, which asyncio and uvloop both use. It runs before any byte of a request is
written, and again at each read and write, so open connections end too.
