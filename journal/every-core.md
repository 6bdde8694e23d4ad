# One node on every core

## The problem

A node took in records on one core, and a seat used at most four. Even those went by a lane's records, so a node with 12 lanes used
one. Each process was a seat of its own to the others, so a machine's payloads grew with the square of its cores.

All figures here are from a busy virtual machine. Eight copies of one numpy job ran only 4.4 times as fast as one there, going by the slowest.
That is the roofline for work in step. Equal runs of intake differed by up to three times, so ranges are given.

## Payloads

Every collective now takes a hop within the machine first. Process p merges the machine's pth range of keys, and deals only with
process p elsewhere. The node sends all of a step's small letters for one peer as one note. Within the machine, letters go unpacked over
datagram sockets, and never wake the node. A query's still pass through it, since that is how a query is held.

| 20,000 users, with TLS and equal answers | Notes | MB | CPU of the nodes, s | Of their children, s |
|---|---|---|---|---|
| 8 nodes of 4 processes, before | 19,936 | 33 | 3.0 to 3.6 | 10.1 to 11.3 |
| After | 1,490 | 17 | 2.0 to 2.4 | 8.7 to 10.1 |
| 12 nodes of one process, before | 2,992 | 19 | 2.5 to 3.6 | 5.0 to 7.0 |
| After | 2,992 | 19 | 2.4 to 4.3 | 5.1 to 7.9 |

The nodes' CPU includes sealing and publishing. On one core, handing the node a step's letters at once gained nothing that shows.
A profile of that path is flat: the channel, TLS and the write to the child have about a third each. I did not build holding letters
in the node until a step's have all come. The slowest seat finds them there already, and would only wait one more turn of the loop.

## Intake

| Design | Sightings a second | Fate |
|---|---|---|
| One event loop, 400 to 800 lines a request | 285,000 to 360,000 | Still so on one core |
| Several nodes on a host | Not run | It needs more ports, multiplies seats, links and lanes, and changes the roster of every upgraded host |
| Threads around native loops, 6 cores | 230,000 | Kept for large batches. Alone it lost, though in this run parsing still held the GIL for names beyond ASCII. |
| Fronts as well, 8 cores shared with the senders | 745,000 to 885,000 | |
| The same, with an arena of the allocator for each core | 1,375,000 to 1,495,000, in runs that alternated with the row above | **Chosen** |

A relay's request costs about as much in TLS, HTTP and Python as its records do in native loops, and that half cannot leave the interpreter.
So it takes processes. The usual way is to share the port, but peers, analysts and relays all use it, and each process would need the
tokens, the erasures, the calendar and the quotas. Instead a front knows nothing. It reads plain posts, parses a tenth of a second's
together, and asks the node. Whatever is not a plain success is replayed to the node's own server through a tunnel, so there is one copy of every rule.
Much of the gain is that the node's Python then runs once for a hundred requests, which is why two cores are more than twice as fast as one.

A TLS session cannot be handed over, and its first bytes do not say who is calling. So the node closes a sender's connection, and gives a
front the next one from that address. Fronts start only when the loop is over 60% busy with such requests. Twelve machines
at Lanternet's load stay well under that.

## What I got wrong

- **I expected threads to be enough.** Waking another core costs more here than parsing a relay's request.
- **One arena for all threads,** chosen long ago to save memory, cost nearly half the throughput. Only a record of context switches showed it.
  A node with one or two cores still has one.
- **A front tunnelled the requests that a full node had refused,** which sent them to it again. It now passes the refusal on.
- **The refresh gains less from cores since most of its work moved before the close.** It gained 3.1 to 4.3 times on eight cores before that, and
  1.7 to 2.6 afterwards, on one node of 83,000 users and 12 lanes. Each process opens 144 small tables, and repeats the work on each
  candidate's signature. Each also loaded the list of everyday words at its first use, which held up three different rounds.
