# A spool that had filled its disk never drained

The tester of clients, a model, found it. After an outage filled the disk, the feed exited at every start, though the cluster was
back.

**Cause.** Reading more of the log failed before anything was delivered. Deleting would have failed too, since SQLite needs room
for a journal of what it deletes.

**Fix.** A full disk no longer ends the feed. What cannot be written is held in memory and delivered from there, and what cannot
be deleted is only noted as delivered. The disk catches up when it can. A reserve file of 4 MiB is given up to let deletions
through, one chunk at a time, and is made again before any line is written. The reserve alone would not do, because another
program can take the room as soon as it is freed.

**Test.** tests/feeds/test_spool.py, on a small tmpfs.

**Cost and limits.** Each spool takes 4 MiB more. A followed log loses nothing, because the checkpoint on disk stays behind. A
listener needed [another fix](killed-on-a-full-disk.md).
