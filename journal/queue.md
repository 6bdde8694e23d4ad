# One queue for all retained groups

Over four days of chat, 198 groups were waiting for a verdict while the console said "No groups", because it showed one quarter hour. A banned crew that
came back with new accounts looked like any new group.

## Opening it in a second

Each [record](group-records.md) has a summary that names no member, and a volume keeps its summaries in one compressed section. A node fetches the sections
that it lacks, and filters and sorts in a thread. For 20,000 groups they took 4.8 MB, 0.15 s to decode, and 0.12 s to make a page from. So we built no index of rows.

These are from `benchmarks/groups.py`, with 20,000 groups and 5,000 verdicts, on each of four nodes that shared three cores and had just been restarted.

| Option | First time, s | Again, s |
|---|---|---|
| Keep the sections, and decode them for each call | 0.39 to 1.39 | 0.40 to 0.71 |
| **Keep them decoded until two minutes after the last call** | 0.32 to 0.54 | 0.20 to 0.37 |

Only the second column is that change's gain. In the first run the nodes also had more repair and case-making to do after their start. Listing all 20,000 rows takes 1.9 s.

## Verdicts in the records

| Option | Against it |
|---|---|
| Read every verdict from the ledger for each call | Verdicts never expire. Saying who was not shown would also read a member list for each. |
| Keep verdicts only in the records | A verdict would need that one crew, and could not be written together with its event. |
| **Write a marker with each verdict, and file it afterwards** | Chosen. The queue reads the ledger for just the marked groups, so an analyst sees her verdict at once on any node. |

A report, and each verdict, also scanned every verdict and every case's pointer. They now read their own groups' entries. A verdict on 100 groups took 2.7 s
with 175 earlier verdicts, and 2.7 s with 5,000.

## What is open

Opening every ruled group that has gained a member would bring each harmless crowd back every quarter hour. So a benign group opens only when its verdict lapses. A coordinated one opens when it has
members whom nobody has seen, since no export bans those, but not merely for returning.

## Claims

A key for each group could not claim several at once, and deleting a lapsed claim would race with a new one. All claims are one entry, which each write prunes. A claim stops a colleague's verdict on
many groups, but not one on that group alone. Programs written for release 0.4.0 know of no claims, and the group's page shows who has it.

## Ruling on many

Sending the ids alone would cover whoever had joined since the analyst looked. Sending the names would make calls of megabytes. The call has each group's version and a hash of
the members that were shown, and the node rules on that version. A group that fails is passed over alone, since one colleague's verdict should not undo ninety-nine. A new verdict covers
everybody shown, so in bulk it would have covered a bystander whom somebody had taken care to leave out. Those exceptions are carried over.

## Related groups

They are worked out when read, so that they show today's verdicts. A hash of the sorted keywords was rejected for scripts, because one changed word defeats it. Calling a link rare
only if few groups have it was rejected too, because that hides the crew that returns most often. So a link is judged by its rate among everybody else, which the detector already counts. Nothing counts
that for sites, so they go by a short list of open platforms and by analysts' verdicts. These thresholds were chosen, and not fitted to data. Each key leads to at most 24 groups, which keeps a campaign of thousands of crews linear.
