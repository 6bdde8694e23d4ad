# Evidence on demand

## The problem

An analyst needs a group's real messages, with counts that match a recount, in under a second at 200,000 users. The
refresh must not pay for it, and most groups are never opened.

## Counting

The tempting shortcut is to fetch every message of each member's names. It is wrong: a guest name may be one person's
for five minutes and another's after, and one message may arrive under two names. Instead the holders return the names'
aliases too, the asking node follows each chain to its end, and the few rows go through the same function that counted
the result. Windows that the version lists as missing stay out even after they return.

The members' records travel to the asking node, which shows 20 of them. Counting at the holders would ship less, but
copies under different names are in different lanes, so it would need a second implementation of the counting rules.

| Reading 170 names from a window of 63,000 messages | Processor time |
|---|---|
| From the sealed object: check its digest, decompress, cut out each name's run | 15 ms |
| From the table that the refresh left in memory | 1.6 ms |

The first version always read the object, and a group of about 60 took 0.5 s to answer. Using the table where there is
one brought its whole page to 0.3 s. The machine's load differed between the two. Older versions, and lanes whose first
node is down, still take the slower way.

## The relay beside a sample

Copies of a message merge by being equal, which is what makes saving and sealing simple. A relay inside the record
would undo that. The figures are for one Lanternet relay over one slot: 342,887 messages from 58,168 names.

| Option | Cost | Outcome |
|---|---|---|
| Save "this relay heard this name" for each slot | With 20 relays a name, 3.4 more saved records for each message | Not built |
| The owner keeps the first sighting's relay | Every hop must compare records by a prefix, and rival sealers would disagree on the first | Not built |
| **The node that takes a request keeps a hash of each name and time** | 0.08 to 0.15 us a sighting, beside 1.2 to 2.6 us to parse it; 8 bytes of its own disk; nothing on the network | Chosen |

The chosen way gives every relay that sent the message and not just one, and leaves the protocol alone. It is not
replicated. At Lanternet a message enters at about 20 nodes, so one failure takes one relay off the list. Where all
copies entered at the dead node, the page says "not known". Keys of 32 bits would halve the disk, but by arithmetic
about one sample in 30 would then show a relay that never sent it; they are 48.

## Look-ups

The first design had the asking node fetch each result and cache a small index of it. With two versions it answered in
5 ms, and looked finished. A week holds about 1,344 versions, if each range is reissued once. To try that, a six-node
cluster's ledger and disks were filled with copies of a real result of 200,000 users.

| Design | First look-up | Later ones | First after a node is killed |
|---|---|---|---|
| The asking node indexes everything (commit a5b7ae5) | 10.0 s | 8.4 to 11.4 s | 12.0 s |
| Each node indexes the results that it holds | 1.4 s | 0.03 to 0.07 s | 1.4 s |
| **The same, indexed in the background** | **0.10 s** | **0.04 to 0.07 s** | **1.4 s** |

The cache held about 320 versions, and a scan in order evicted each just before it was needed. An index takes 2 ms to
make and 110 KB, so a share of the week is 25 MB on six nodes. Answers are matched to the ledger by digest, because a
replaced lead may have left a rival object with the same version number. Whatever no node answers for, the asking node
fetches itself, which is the 1.4 s.
