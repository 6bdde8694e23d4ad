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
