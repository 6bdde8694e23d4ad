# One migration, and rolling upgrades only from the last release

**The problem.** Release 0.4.0 could write format levels 2, 3 and 4, and run beside 0.3.0. That took 15 checks of the level, spread over saving,
sealing, erasing, status and restoring. Each was a second protocol that few tests ran, and one lost data. Release 0.3.0 counts no starts, so below
level 4 a disk with batches and no count had to be trusted. Two disks that were put back to copies from before the upgrade then sealed a window
without what they had confirmed, and status passed. Level 5 would have added its own checks on top.

**The options.**

| Option | What it keeps | What it costs |
|---|---|---|
| Keep every level | A rolling upgrade from 0.3.0 | All 15 checks, and the loss |
| Refuse data below level 4 | The least code | An operator of 0.1.0 must install 0.4.0 first, and an old backup cannot be restored |
| Raise old data to level 4 at the start | Every folder and backup opens | A cluster of 0.3.0 stops for a moment, and cannot go back |
| Raise it straight to level 5 | One command fewer | There is no release to go back to |

The third was built, and the others were only reasoned about. A node waits until no node answers with a level below 4, raises the level in one write,
and then gives the roster its lanes and zones (`node/migration.py`). Every release reads the level before anything else, so that write also keeps a
late old node from starting. That write stops an old cluster for good, so a node that reaches nobody also listens to the ledger's heartbeat for 6 s, in case it is only
behind a firewall. Nodes of 0.4.0 are not waited for, since they can work at level 4. A restore does the same to the entries that it writes.

**What it gains.** The 15 checks went, with the second roll call for the analysis, the refusals to erase beside 0.3.0, and a restore's second file of
entries. A late node of 0.2.0 can no longer open windows that nobody can save to.

The loss went with its check. Every node that serves now counts its starts, so a disk that is behind the ledger is always blank. The upgrade to level 5
cannot bring it back, because both of its releases count in the same way. `test_two_disks_from_before_an_unfinished_upgrade_seal_no_window_without_what_they_confirmed`
was expected to fail, and now passes. The plan had been to note each life's newest slot in the ledger, which proved needless.

**What it costs.** One history is now judged on the safe side: a cluster ran 0.4.0, went back to 0.3.0, had two disks of a crew rebuilt, and is then
migrated with windows open. Those windows are missing, and [can be salvaged](../docs/missing.md). The same files would be left by two old disks.

**What stays.** Old sealed objects are still decoded, since results cite their digests. Old verdicts, heads and tokens are still brought up to date where they are
read. That work needs a running cluster, and a cluster at level 4 can still hold them, so moving it into the migration would not have deleted it.

**A wrong guess.** Deleting the roll call for 0.3.0 looked unsafe, because a lead of 0.4.0 still makes it. But a node refuses a call that it does not know,
and the lead then asks the rest of that branch itself.

**Checks.** `tests/cluster/test_upgrade.py` and `test_stored_by_releases.py` open the data of all four releases on both ledgers. `test_rolling.py` migrates, goes to
0.4.0 and back, and upgrades one node at a time. The rolling-upgrade trial used to run this release against itself with a higher level. It now starts on
0.4.0, and held on twelve nodes with both ledgers: about 80,000 acknowledged records each, no missing window, and no acknowledgement slower than 3.4 s.
