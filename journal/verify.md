# Fetching a version's objects for `shoal verify`

## The problem

On 400 machines, release 0.6.0's `shoal verify` was still fetching after 170 s. It asked for one object in a call, eight calls at a time, and each went to a node drawn at random.
A range has two objects for each lane and window, so the cost was in the calls and not in the bytes. Long results already asked for 64 objects in a call.

## The change

Every version is now fetched as long results were, and each lane's calls go to one node. There is one call under way for each node, from 8 to 32, so a small cluster holds no more answers in memory than its size warrants.

We fetched 5,432 objects of 100 lanes from six nodes that shared three cores with the client, with both builds in turn.

| | Seconds | The client's CPU, s |
|---|---|---|
| One object in a call | 17.7, 4.6, 5.5 | 4.2, 3.6, 4.0 |
| 64 in a call | 0.9, 0.9, 0.6 | 0.9, 1.0, 0.8 |

The first run came just after the refresh, while the nodes were still busy. Six nodes cannot show what the choice of node and the number of calls gain, so those are unmeasured.

## Disk and time

On 400 machines, with 30 s windows and a backlog, `verify` of 45 million messages filled 24 GB and failed after 251 s. The manual's 0.2 GB for each million came from a first period, with nothing to look back at.

We saved a version's objects from three nodes that were taking a backlog, and made more sets with 400 relays that stamp their own times. A profile of the central run on them showed four causes.

| Cause | Change | What it gains by itself |
|---|---|---|
| A backlog's message is saved in each window that took a sighting of it. Each copy was a row, and so the message was doubtful and was decoded. | A lane's copies are united as it is read. | All of the fall in disk with a backlog but for the next row's share, and most of the fall in time. |
| The look-back's records were compressed in the order of their windows. | They are sorted, so that a name's sets of relays lie together. | The compressed records take 187 bytes for each message, and not 228. |
| Two fifths of all messages have a sighting by a wrong clock. Each such row was ranked against all others, and read from its block alone. | Only rows that differ under one id are ranked, and neighbours are read together. | Ranking was a fifth of the profile, and reading an eighth. |
| Doubtful rows were dealt into turns by a hash, and all turns were held at once. | A turn has neighbouring rows, and goes when it is done unless clocks are being measured. | Not measured, since a million messages make few turns. With 45 million, each row would have unpacked a block of its own, and the turns would have held about 17 GB. |

Each figure is one run in one process, on a machine that was busy with other work. The same build's times varied by up to half. Both builds gave the same counts, number of groups and fit on the first three sets.

| Set | Messages | Core-seconds for each million, before | After | GB of disk for each million, before | After |
|---|---|---|---|---|---|
| Steady, with a look-back | 237,000 | 37 | 25, 32 | 0.47 | 0.43 |
| Each message in five objects, with no look-back | 238,000 | 124 | 31, 44 | 0.95 | 0.27 |
| A real cluster's backlog | 241,000 | 55 | 31 | 0.65 | 0.38 |
| Steady, with a look-back | 914,000 | | 26 | | 0.43 |
| Each message in five objects, with no look-back | 915,000 | Stopped after 200 s | 16 | | 0.28 |

So 45 million messages should take about 20 GB, and 150 s on eight cores after they have been fetched.
On 400 real machines they then took 19 GB, and 296 s in all. Fetching 96,000 objects took 90 s of that, reading 18 s, and the central run about 180 s.

### What we left alone

- **Uniting every row.** Which sightings share a row can change a count, across a rename or beside a far clock. Uniting all rows of names without aliases refused 2 of 43 sound versions whose sightings were half late, and uniting none refused others whose sightings were all late. So `verify` unites what a node does, which is the late parts that begin in one slot. The figures above are from before that change.
- **The short cut for plain majorities.** It would spare most of the decoding, but it cannot read compressed records. As it is, `verify` holds the cluster's short cut to the full rule.
- **Dropping the look-back's rows that share no id with the range.** They are about a third of the disk. But aliases move rows between lanes, so no lane can tell which ones matter.
