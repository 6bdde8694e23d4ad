# One record for each group

## The problem

Each version passed every remembered group on to the next. To bound that, it kept at most 2,000 resting groups with 50,000 names in all, so a large botnet
lost its id after one quiet quarter hour. Ruled groups were kept apart in the ledger, and every lead read them all. A look-up read every retained
version, and a month's retention keeps 20,000. Nothing listed all groups, so there could be no queue.

## What publishing costs

This is the CPU time to name one result of 92 groups with 80 members each. Each figure is the median of five, in one process on a shared machine.

| Option | 717 groups known | 20,000 groups known | Bytes that the lead handles |
|---|---|---|---|
| Copy the memory, with its caps | 57 ms | It forgets them. | 71 kB |
| Copy it without caps | | 1,165 ms | 2 MB |
| **Ask for the records that share a member** | 16 ms | 27 ms | 37 kB |

The last row includes the work of the node that is asked. Its growth is one binary search for each volume. It also puts one call on the critical path, beside a read
of the ledger that was there before. The link is opened during the analysis. Across regions that call may cost a round trip, which was not measured.

## How records are stored

With 18,000 to 20,000 records, which take 19 MB, each of 200 versions changed 82 recent groups and 10 that came back.

| Option | Written for each version | |
|---|---|---|
| An object and a ledger entry for each group | 92 of each | Not built. One write takes 128 keys, and the queue would fetch 20,000 objects. |
| 256 shards by id, each rewritten when it changes | 5.6 MB | Counted from the same changes |
| A record moves out of its old volume when it changes | 15.7 MB | Counted likewise. Ten returning groups touch nearly every volume. |
| **A new volume hides the old record, and takes in smaller volumes** | 0.18 MB, and at worst 1.9 | Measured, with 24 ms of CPU |

One crew keeps them all. Spreading them would put the slowest of many nodes on the critical path, and with a third of the nodes lost, some part would
usually be missing. With one crew, one ledger entry lists every object, so a change, an erasure and a backup each see one state. The price is that three nodes hold
about 1.4 kB of memory for each group, and that the queue stops while all three are down.

## Nothing waits for filing

Filing before publishing would have added a second store to every refresh, and stopped results when the crew is down. So records are a fold over the versions, made
afterwards, and a reader runs the same fold over whatever is not filed yet. A seeded test compares the ids and tracking with those of a whole memory, with filing
behind by a random amount. Since the fold can be run again, records that every disk has lost are made anew. Ruled groups whose versions have expired come from their cases.

A lead that lacks part of the past marks its version as in doubt, and only a group that began in such a version can later be joined to an earlier one. Trying that for every new
group was rejected. The lead knows of freed names that the fold does not, and a wrong join would give strangers a ruled group's id.

One thing got worse. A ruled group used to be known from the ledger even with every result unreadable. Now it gets a stop-gap id if it returns while the crew is down.

## The index

Our first plan was to keep every member that a group ever had in its record, and to find versions from there. A botnet that changes its accounts would then have made each refresh
dearer than the last. So the index is apart, with a block for each 64 versions: 32 bits of each name's hash, and a mask of the versions that have it. A version whose bit is not set is
simply read. That one rule covers the upgrade, lost blocks and versions that are not filed yet.

`benchmarks/groups.py` ran once for each column, on four nodes that shared three cores of a busy machine. Every node had just been restarted.

| | 700 versions and groups, 175 verdicts | 20,000 and 5,000 |
|---|---|---|
| Records, and index | 0.7 and 0.7 MB | 27 and 20 MB |
| Filing all of it from nothing | 2 s | 69 s |
| First look-up by name, through every page | 0.04 s | 0.44 s |
| Listing every version | 0.01 s | 0.17 s |
| A refresh of 2,000 messages, median of 12 | 0.51 s | 0.60 s |

## What failed

- We indexed only versions at first, and the first look-up took 4.3 s. It still read every kept case, and the cluster was busy making the cases that the benchmark had left out. The
  cases went into the index and into the benchmark together, so the two were not timed apart.
- Replaced objects first stayed for 20 s, so that a backup could copy what it had listed. The simulator publishes more often than that, and its disks never came to rest. A backup now asks the crew to keep them.
- A group that is ruled on in a query reaches its record through the ledger, as a sample if it is large. A fifth of a group with no keywords does not match the group. Such a one is now also filed directly.

## The head

`Head` had 22 fields for five jobs. Nesting its parts would have needed a second stored form beside the flat one that release 0.4.0 reads. So each part is a struct that extends the
last, with its own fields and methods, and a function can ask for only the part that it needs.

## Room for other kinds of result

Naming takes any result, as it does a query's, so a result over days can take a group's id from the same records. To be filed, it needs appearances of its own in the record,
because it ends when a quarter hour does, and its own count of what is filed. Records and summaries take further fields at their ends without a new format.
