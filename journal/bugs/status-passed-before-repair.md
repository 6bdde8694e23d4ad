# Status passed while a new disk was nearly empty

Three testers, all models, each replaced a crew's disks in turn and waited for `shoal status --check` in between. It
passed at once, and up to two thirds of the sealed messages were lost.

`copies_short` started at 0 and was set when a repair pass ended. So "not looked yet" read as "nothing lacks". The same
mistake hid the cases that were kept while a node was paused, a roster change that repair had not reached, and a disk
that came back with damaged objects.

A flag for "one pass has ended" would have fixed only the first of these. A flag that pauses and cuts reset needs a
time-out to notice them. So status no longer asks what repair last found. It reads the ledger, sends each node the
calendar's revision and the newest version and case, and each node compares its disk with at least that much
(`windows/store/inventory.py`). A node that cannot finish says so, and is not healthy. The first try allowed 2 s and no
more, and a cluster on one starved core was then unhealthy for minutes, with comparisons piling up. Now one runs at a time, and
when it is slow, one from the last 20 s with the same crews stands in (`node/comparisons.py`). A node also reads every
object at its start and when it finds one damaged, and notices files that have gone from its folder.

`tests/cluster/test_replacing_disks.py` shows it, on both ledgers.

It costs one more ledger read for each status, and one reading of the whole disk at each start. A node goes through each
seal once and keeps the digests, so a status of a whole cluster costs a set difference. Status now fails for a moment
when the third copy of a new object is still on its way, which is true.
