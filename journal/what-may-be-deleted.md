# Every place that deletes, overwrites or ignores a failure

Most losses in release 0.5.0 had one cause: what could not be read just now was taken not to be there. So a model searched the source for calls
that unlink, truncate, replace or overwrite a file, for ledger writes whose answer is dropped, and for suppressed `OSError`s. It read those in
the store, the ledger and backups, and judged the rest by what the file holds. The feeds' spools were not part of this.
`node/stores.py` has the table of all keys and files.

## Files that are removed or replaced

| Where | What | Why it is safe |
|---|---|---|
| `store/storage.py`, `store/batch_logs.py` | A window's batches | Its seal has been read, or it has expired. |
| `store/batch_logs.py` | A log's end, after a failed write | It was never noted or confirmed. |
| | A log, in an erasure | It has just been read whole. **Was unsafe** after a read error. |
| | Unlisted logs | Those of unsealed windows have been taken back, unless an erasure comes first. **Was unsafe** once the database had been set aside. |
| `store/batch_database.py` | The database | It is proven damaged, and its sound rows are synced in the new one. **Was unsafe.** |
| | The database, if it cannot be read at a start | Every window that the node may have confirmed has a seal. |
| `store/packing.py` | A pack's end, packs and loose objects | They are not kept, or are in a pack that this pass has read or written. **Was unsafe** for a doubted pack and a damaged table. |
| `store/objects.py` | An object | Its bytes were read, and fail their digest. It is only set aside. **Was unsafe** for a last copy. |
| `store/last_resort.py` | Damaged files and spare manifests | The node has a sound copy, the ledger no longer names it, or an erasure has come. |
| `store/repair.py`, `store/folded.py` | Objects, packs and manifests | They have expired, or the ledger has been read and does not name them. No rival's goes during an erasure. |
| `store/holders.py` | Copies of another crew's lane | Each member has said twice that it has them, and is listed. |
| `erasure/service.py` | An unpublished result | It was read, and names an erased person. |
| `store/files.py` | `unfinished/` | Nothing counts as stored until it has left there. |
| `ledger/key_file.py` | The keys | The file is read first, and only an erasure drops a key. **Was unsafe.** |
| `deploy/etcd_supervisor.py` | A member's disk | The others have just committed without it, or all are blank. **Was unsafe** for a log that could not be read. |
| `ledger/etcd/wal.py` | Old segments | A running etcd has released them, and a snapshot follows them. |
| `node/seed.py` | A restore's files | Each object has been synced, and the ledger read back. **Was unsafe** for the ledger. |
| `backup/folder.py` | The earlier backup | The new one is synced, and has been compared with it. **Was unsafe.** |
| `cli/commands/backup.py` | A backup's damaged records of withdrawals | They fail their hash, and the new backup is from after them. |
| `deploy/revoking.py`, `deploy/certificates.py`, `deploy/membership.py` | Certificates and configurations | They have been revoked or replaced, or their node has left. |
| `deploy/founding.py`, `deploy/local/` | Drafts, and `cluster.json` | A draft goes only into an empty folder, and each start lists the cluster again. |
| `windows/derived.py`, `runtime/`, `records/`, `central/`, `traffic/` | Derived and temporary files | They can be made again. |
| `casework/sightings.py` | Sightings | They have expired or are being erased, and are not promised to last. |
| `cli/commands/export.py` | The file that `--out` names | The user asked for it. |

## Suppressed errors

| Where | What a failure costs |
|---|---|
| `store/files.py`, `store/appends.py`, `store/batch_logs.py` | The file counts as unknown, and is read again. |
| `seal/union.py` | The sealing fails, and starts again. |
| `backup/folder.py` | The object is fetched again, or a restore refuses. |
| `backup/records.py` | The command says what it could not record or read. |
| `ledger/mark.py`, `ledger/opening.py` | Only writes are suppressed. The guard against an old ledger is weaker for a while. |
| `node/locks.py` | The next start takes the same care as for a copied disk. |
| `erasure/following.py` | The disk is cleared again. |
| `access/revoked.py` | Only the write is suppressed. The ledger has the list. |
| `node/relays.py`, `refresh/watermarks.py` | After a failed read at a start, the file is overwritten. Other nodes have the watermarks, and relays are learnt again. |
| `windows/derived.py`, `refresh/work/last_windows.py` | The work is done again. |
| `ledger/etcd/wal.py` | **Was unsafe.** It now raises. |
| Sockets, child processes and `/proc` | No stored data is involved. |

## Ledger writes whose refusal is ignored

| Where | Why it is safe |
|---|---|
| The calendar's founding, a seal, the ledger's key, and a restore | The ledger is read afterwards, and the winner counts. The restore **was unsafe**. |
| `plain-history`, `purged`, a certificate's use, and loose audit events | A refusal means that the same has been written. |
| The heartbeat, a roll's answer, `history`, `leftovers`, a later basis, and the places of webhooks and watches | A loop reads the entry again, and repeats the work. |
| `room`, and the fillers of etcd's log | They are meant to be refused. |
