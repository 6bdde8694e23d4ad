# Backups while running, and upgrades with a way back

## The problem

A backup meant stopping every host and copying its disk, and it could be restored only at the same addresses. One node
restarted on a newer release rewrote the calendar in a new format. That crashed every other node, and none would start on
the old release again.

## What a backup is

| Option | Why not |
|---|---|
| etcd's own snapshot, and copies of the disks | It needs a shell on every host, differs for SQLite, holds three copies, and fixes the addresses. |
| Export results, verdicts and tokens through their own calls | Each new kind of stored thing needs its own export and import. Case files were added in the same week. |
| **The ledger's entries, and the objects that they point at** | Chosen. Repair's catalogs already list every kind of object, so case files were backed up with no new code. |

Objects never change and are named by digest. So the ledger is read first, and the objects at leisure. If one expires
meanwhile, a newer snapshot needs only the few that are new. The same rule gives resuming and `--update` for nothing.

One scan gives the calendar, head, pointers and tokens as of one moment. Verdicts and webhooks sort after the seals, so they
are read just before it, and never speak of a version that the backup lacks.

## Restoring without messages

The hard part is that no lost window may read as sealed and empty.

| Option | What goes wrong |
|---|---|
| Keep the seals, without their objects | Every window is missing, and the cluster is unhealthy for a day. |
| Drop the seals, and keep the calendar | Three empty disks answer, and seal each window as empty. |
| Show it all as an outage | One late record reissues an old range with one message, in place of its real result. |
| Raise the floor to the present | The next range has no look-back, so present records are refused. |
| **Raise the floor as far as the next range allows, show the rest as an outage, and refuse queries of both** | Chosen. |

For the same reason, a backup with messages seals any closed window that has no seal yet, or fails.

etcd is not running when `restore` is, so the first node writes the entries, with the calendar last. The other nodes wait
for the calendar. The old authority is kept, so that clients' folders work, and so every old host's certificate is revoked.

## The format level

A key of its own would need one more watch on every node, and release 0.2.0 would ignore it. So the level is the calendar's
`format`. Every node follows the calendar already, and 0.2.0 already refuses a later format with a clear message before it
writes anything.

Nodes of 0.2.0 cannot link with later ones. Run side by side, each would mark the other away. So below level 3 a starting
node asks the others' `/healthz`, and waits while an old one answers. It stops asking at the first newer node that is at
work, or 400 nodes would each shake hands with all the rest.

## Measured

The `rolling-upgrade` scenario kills and restarts 12 nodes in turn, under the promise checker: six go forward and back, and
then all go forward. It ran once, on SQLite, with 0.5 s of grace, and the nodes and the checker shared four cores.

| | Figure |
|---|---|
| Acknowledged lines | 58,713 |
| Promises broken | 0 |
| The longest wait for an acknowledgement, s | 1.7 |
| Lag once the restarts were over, s | 0.7 to 1.5 |
| Lag while they went on, s | 0.9 to 3.9 |

The aim was at most twice the steady lag, and this misses it. A node restarted every two to six seconds, so nearly every
refresh lost one, and each starting node took a share of the same four cores. I did not separate those two causes.

The next release there is this one with its level raised by one, so its calendar is unreadable to this one. A test also
takes a real 0.2.0 cluster forward, back and forward again on both ledgers, with late and unsealed records at each step.

## Tokens and the exit status of a restore

A token that was revoked over HTTP came back with a restore whenever no record had survived, and the command only warned. The backup looks the same either
way, so the safe reading is now the default: unless the old ledger was read, every token gets a new secret under its old name and role. Dropping the tokens instead would have made an
operator add a thousand relays' tokens by hand. The price is that relays wait, with their lines spooled, until they are given the new ones. `--keep-tokens` is for an operator who knows better.

A restore that lacked objects exited with 0, so that a script would go on to start the cluster. But a nightly trial restore then passed on a backup with holes. It now exits with 1 unless the loss is
allowed. Refusing to write the folder was rejected, since that cluster may be the only one to be had, and `shoal backup` likewise saves what it can and exits with 1.
