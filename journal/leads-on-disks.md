# Leads on disks that showed no bug

Models that tested saving, disks and the operator's tools left these untried. Those that proved to be bugs have their own entries.

| Lead | Outcome |
|---|---|
| Fronts on several nodes, with fronts and mates killed | Run once on three nodes, with nine fronts and three nodes killed. All 40,600 acknowledged messages were listed once, and fronts had taken 39,200. |
| A full disk cannot make the folder for damaged files | Run with a failing `mkdir`. The file stays in doubt where it is, and is set aside at a later try. |
| A node that restarts with a full disk after an erasure answers no client | Only read. That is the promise for a node that has missed an erasure, and status says what it waits for. |
| A drain waits two minutes after a backup | Only read. The node keeps replaced group records that long for the backup to copy. The manual now says so. |
| After a lull, an absence is noted only two seconds after the first record | Only read. A second loss within that time makes the window missing, and never short. |
| Real full disks while packing and expiring | Not run together. Trials fill the disks and expire packs, but no one trial does both. |
| Torn writes in etcd's own files | Not run. Tests damage a member's log and rot its database. |
