# One erasure filled every disk, and the cluster then refused all records

**Found by** a model that tested disks.

**How it showed.** Three disks were 85% full. Erasing somebody who had spoken in every window left them full, the erasure half done, and new records refused.

**Cause.** Every old object stayed until the erasure's end, so it needed as much room again as the person's lane. Rewriting packs afterwards also
wrote all of a day's new packs before it removed any old one.

**Fix.** Before it stores anything, the rewriter asks the crew what they can spare. Once it would have used half, it has every node read its seals again,
replaces the lead, and has the crew delete what the rewritten seals no longer name. Those are the precautions that the erasure's end takes. A manifest can span a day, so the windows that are
done get a manifest at that point. A node that finds another's manifest therefore starts again, where it used to take the work for done. Each old pack now goes as soon as its members have moved.

Deleting each old object at once was rejected, since a refresh with an old seal would publish the window as missing. Refusing the erasure would have left the person in.

At first every lane also made room for a node whose disk another program had filled. That replaced the lead two dozen times, and erasures took over half a minute. A node that is full
from the start is now passed over, if its crew can do without it.

**Cost.** One small call to each of the crew for every window that is rewritten. The rest happens only when room is short.

**Smaller disks.** A model that tested fixes still filled three disks that had 8 MB free, with packed windows in three lanes. Each lane stored a lot of up to 8 MiB
before it had anything to free, and freeing a pack's members wrote a whole pack. A lot is now at most a quarter of its lane's share of the room. A pack is emptied from
its end in pieces that fit, and cut short after each. Small packs are not merged while room is short.

**Test.** `tests/erasure/test_room.py`.
