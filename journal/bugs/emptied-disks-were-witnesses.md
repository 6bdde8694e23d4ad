# Windows were sealed from emptied disks

The tester of the core, a model, replaced each disk in turn while a day of windows was open. Status passed before the
new node had copied them, 93% of the messages were lost, and every window was shown as sealed.

Status ignored the catch-up. And a sealer took any three answers as enough, as did a node that caught up, on the
assumption that at most one disk was bad. It could not do otherwise, since after a power cut no member vouches either.

Status now counts a node's unsealed windows from before its start, those that it missed while it was marked away, and
those with damaged batches. To tell a power cut from emptied disks, the ledger and the appends file both count a node's
lives (`windows/save/lineage.py`). A disk that is behind is blank for the slots that were open, until it has copied them.
Two blank members cannot rule out a loss, so the window stays missing, and its new records move on to the next.

A mark on the disk alone was the first idea. It cannot tell an emptied disk from that of a node which starts late for
the first time, and two such nodes would have made a window missing in every new cluster.

`tests/simulation/test_emptied_disks.py` and `tests/cluster/test_replacing_disks.py` show it.

It costs a ledger write and a sync at each start. When two disks of a crew do go together, their open windows are now
missing until they expire, even if the third had nearly everything. An erasure, a backup or a drain that needs such a
window waits as long. A disk image from within the node's last life still looks whole, so two of those at once are not noticed.

## Good disks of 0.3.0 were taken for emptied

**Found by** the tester of the operator's tools, a model. A cluster was upgraded, went back to 0.3.0, and was backed up and restored by that release.
When all its nodes were upgraded again at once, every record in an open window was missing for good: 2,096 of 2,096.

**Cause.** The ledger still had the counts of starts, and 0.3.0 had made new disks without any. Rebuilding two disks under 0.3.0 does the same.

**Fix.** Below format level 4, a disk that has batches and no count is treated as after a restart. From level 4 every node has counted a start,
so such a disk is an old one.

**Test.** `test_disks_that_a_release_without_lives_has_filled_are_not_taken_for_emptied` in `tests/simulation/test_emptied_disks.py`.

**Cost.** Until the upgrade is finished, two disks of a crew that are both put back to their state under 0.3.0 go unnoticed, as they did in that release.
Two such new disks that have no batch at all still count as emptied. No record is lost then, but their empty windows are listed as missing.
