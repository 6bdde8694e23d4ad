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

**What is given up.** Each range of the following retention lists a missing window as a gap in the aliases. Holding those would double what is held, for
messages that have been counted, so they expire. A copy in the missing window whose twin was among them then counts again.
