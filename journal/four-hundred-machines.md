# The shorter refresh on 400 machines

## The problem

On 100 one-core machines the new refresh took 5.7 to 6.5 s, and a model of 400 seats put the analysis at 1.3 s. So I expected
6 to 7 s on 400. The first steady refreshes took 9.5 to 11.9 s (bd8aaaf; 2,000,000 users, 60 s windows and periods).

| Seconds | 100 machines, at 51699cb | 400, at bd8aaaf | 400, at 13d1cf5 |
|---|---|---|---|
| Coverage and people | 0.4 to 0.5 | 1.5 to 2.7 | 1.1 to 1.6 |
| Index | 0.3 to 0.6 | 1.0 to 3.1 | 1.2 to 1.3 |
| Screen | 0.8 to 0.9 | 1.3 to 2.2 | 1.9 to 2.4 |
| Scale and Tucker3 | 0.3 to 0.5 | 0.5 to 0.9 | 0.6 to 1.0 |
| Confirm and describe | 1.3 to 1.7 | 1.2 to 2.0 | 1.4 to 2.5 |
| Lag | 5.7 to 6.5 | 9.5 to 11.9 | 8.8 to 11.4 |

## Where the time went

My first guess was idle links, since the early phases had grown most and the tunnels delay a first packet. It was wrong.
Every machine noted its node's CPU, page faults and stolen time four times a second, through one refresh:

- **Every seat computed for 0.55 s in one stretch, and the slowest for 1.3 s,** between the aliases and the first sum. Eight hot
  relays had sent their first backlog minutes after the others. So most messages had a second, equal copy in a later
  window, and each went through the rules for cut texts and wrong clocks. On 100 machines each had four relays, and the
  backlogs ended together, which hid this.
- **The hosts took time from the machines.** In 11 s the median machine lost 0.1 s, one in ten 0.5 s, and the worst 3.7 s.
  Each of 58 hops waits for whichever is worst just then. A node is set aside only after lasting slowness, and the worst
  one kept changing.
- Bytes and the ledger were not the cause. Sealing took under 0.2 s, and publishing and reading 0.4 s.

Dropping byte-for-byte copies first took counting from 0.59 to 0.61 s down to 0.16 to 0.17 s, for 121,000 messages of which
three in four have a twin. With no twins it takes 0.06 s. A third of the old time was one `np.union1d`, which hashes where a
sort is faster. A column of record hashes, made with the table, would remove most of the rest; I did not build it.

The gain in lag was about a second, and within the noise of the hosts. **The target of 6 s is missed**, so 1,000 machines were not run.

## Across regions, on 100 machines

| Seats | Commit | Lag, s | With the farthest region cut off |
|---|---|---|---|
| Only in the lead's region | 51699cb | 13.0, 16.8, 13.5 | 13.9, 13.4 |
| Everywhere, each column in one zone | 662934a | 13.5, 12.9, 11.5 | 9.4, 9.5 |

The second also has a third less CPU a seat, and other machines. Its delays were switched on 45 s before the first of the
three, and up to six sound nodes set themselves aside, as they judge a round trip by the quickest of the last minute.

## What would come next

- Fewer barriers, rather than less CPU: an ordinary seat computes for about 1.2 s of the 6.5 to 9 s of analysis.
- Choosing seats by speed. A tenth of the nodes could be spared, but today only the plainly ill are.
- Resolving aliases in the grace, which would take most of the first row off the path.

## Found on the way

- Across regions `verify` could not start. Listing the seals made 400 scans at once, three ran at a time, and the rest timed
  out in the queue. It is now one scan. `GET /v1/messages` and the review before a reissue still scan lane by lane.
- No reissue was published in the three minutes across regions, with a period of 60 s.
- With 900 s of Lanternet's load sent at once to 24 nodes of one machine, memory rose to its 125 GB and no refresh ended. I
  suspect the same copies, since a table is made of each window that a copy falls in, but did not prove it. The 400 nodes
  took a 780 s backlog in 0.93 GiB at most.
