# A power cut could empty a new cluster's keys

**Found by** a developer, a model, by reading every write for its syncs. Batches, objects, both ledgers, a feed's spool and a backup's files were
synced before anything was acknowledged. These were not:

- All that `shoal init`, `restore`, `nodes add` and `nodes renew` wrote, which includes the authority's only key. A renewal revoked the old
  certificate while the new one was only in memory.
- The name of any file that was replaced by a rename, such as `cluster.json` with a new token, and of any new parent of a data folder.
- The name of an object that a killed node had only just written. Its next life counted it as a copy.
- The file of sightings that an erasure had rewritten.

**Fix.** `runtime/syncing.py` has the one way to write a file whole, to make a folder, and to sync a tree. A tree's syncs are made together, so
that they share the file system's commits.

**Test.** `tests/runtime/test_syncing.py` notes what each sync covered, and compares that with what is there at the end. No real power cut was tried.
