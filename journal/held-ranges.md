# Keeping one range while the rest expires

| Option | Outcome |
|---|---|
| Copy the range's objects to a store of their own | The nodes that have them may be away, and erasure, repair and backups would each need a second path. Not built. |
| Leave the floor low, and list the holes above it | Every query, search and long result would have to step over them, and one that forgot would report missing windows. Not built. |
| Raise the floor, and list held stretches below it | Chosen. Readers go by the floor as before. Only storage, the index, erasure, backups and reissues know of the stretches. |

A lead may write what it decided long ago. So a write gives the slots that are wanted, and the calendar keeps those that it also has. A stretch that
touches the floor is part of it, so an ordinary reissue makes the floor wait as it always did.

An object's name does not say whose late messages it has. So above the oldest kept slot only its seal can say that it has expired.

**What else stays.** Seals and aliases stay from the oldest held slot on, since an erasure must follow a person's present name back to the held messages.
Results stay too: versions expire in the order of their numbers, and a gapped range's version is what lists its missing windows.

**Holding too little failed.** At first only what a waiting range reads was held, and later ranges that merely listed the missing window expired. The tester of the
fix, a model, then got near copies counted twice, and messages handed to a range that could not be made again. Now every gapped range is held with its neighbours, a failed
range or an unsealed window holds the retention after it, and a stretch goes only once nothing in it waits. One absent window so holds about two retentions.

**What is left.** A stretch still has an end. A wrong clock that only the held range shows, and that still applies a retention later, could move messages across it. That was not tried.
