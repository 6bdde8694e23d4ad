# Outage drills on real machines

## The problem

Release 0.2.0 needed a quarter of an hour to come back from a five-minute power cut. [Seat processes](seat-processes.md) and
[bounded backlogs](backlogs.md) were built for that, and each passed its cases on one machine. These drills asked whether that held on
slow, shared machines. All had 150 s windows and periods, and each ran once on each build.

## The first round found three collapses that one machine had hidden

The build was "Publish a range that was passed over even if its slots hold no message".

| Drill | What happened | Cause | Cure |
|---|---|---|---|
| Power cut, 24 two-core machines | Sound after 36 s, but for an old range. Lags of 28 and 32 s against 17 to 20. Memory 4.9 GiB against 2.7. | A lead claimed too early. Nodes set themselves aside under load. | [seat-processes.md](seat-processes.md#what-i-got-wrong) |
| 25 times the load | Nodes listed as down, and a first result after 145 s | Refusals cost as much as saves | [A window in each sender](overload.md#senders-need-a-window-too) |
| A day's backlog on 2 GiB | One kill for memory, a lag of 75 s, and then no progress | The same storm. A cycle of references kept every refused body. | The window, and one line |
| An hour down | Lags of 28 to 51 s, even for empty ranges | The last window's 300 MB of backlog was sealed after the close | [Sealing ahead](backlogs.md) |
| A region cut off for 16 minutes | Lags of 10.0 to 17.6 s, against 10.0 and 11.4. Every range ended whole. | | Not repeated |

What hid them: these cores are about three times slower, a fresh page costs about 40 us, and TLS through a tunnel makes bytes cost more
than parsing does. The window alone brought the overload's lags to 27 to 56 s. The other cures went in together, so the second round
does not tell them apart.

## The second round

The build was "Free a refused body at once". Later commits restored shedding, and changed how spare children are kept, when sealed
objects are read, how fast a busy node repairs, and how links are dialled. No drill ran on real machines after those.

| Drill | Lags before, s | Lags during and after, s | Memory before, GiB | Peak, GiB |
|---|---|---|---|---|
| Power cut | 31.0, 24.4, 22.8, 20.7 | 17.7, 23.3, 19.4, 15.6 | 2.8 | 3.0 |
| An hour down | 17.9, with one of four nodes lost | 4.3, 3.5, 7.3, 11.4, 21.0, 23.6, 25.6, 20.0 | 3.6 | 5.9 |
| A day's backlog | 7.0 | 16.4, 17.4, 16.0, 13.1, 16.7, 13.2, 24.3, 32.0, 19.4 | 0.7 to 1.0 | 1.8 |
| 25 times the load | 6.9 | 20.1, 20.5, 41.9, 29.6, 15.8, 13.5, 9.9 | 0.9 | 2.5 |

By my mistake the first round's relays were still running in the power cut, so each sighting came up to twice. With one set of relays
the lag was 15.6 and 13.7 s. The first round's six full refreshes took 17.2 to 22.4 s. The hour was made by moving the clocks.

On 400 one-core machines the same build gave 7.3, 9.0, 9.9 and 11.0 s, where 0.2.0 had given 7.9 to 9.1 on other machines. With the
lead killed 5 s after the period's end it gave 13.7 s. Across regions it gave 17.1 s, in which a running node dropped out of the first
attempt, and then 12.2 s. So processes neither helped nor clearly hurt small seats, as one machine had predicted.

## A thousand machines

The build was "Let a busy node repair eight copies at once again", on 996 one-core machines. With nodes and relays started together it
**did not come up**: status showed 768 nodes down, and the node that was sampled spent two thirds of its time in TLS handshakes. Each
dial gave up after 5 s and was tried again 0.3 s later, with no bound on how many ran at once. It is the same kind of collapse as the
senders' storm.

The second start allowed eight dials at once, and began the relays 35 to 55 s after the nodes. All nodes were up within 30 s. Both were
changed together, so it is not known which was the cure. The lags were 30.2 s just after the backfill, and then 16.6, 13.8 and 13.5 s.
A refresh moved 2,900 MB of counts, 780 MB of evidence and 46 MB of summaries. The cluster used 104 cores for 2.5 million sightings a second.

What was kept limits only the dials of links that have failed. A limit on all would make a new link wait behind a lost region's silent
hosts. That variant has not run on real machines.

## A drill that judged the weather

The small drill of the tests once ended with a range at 99.46%. The six messages that it lacked were exactly those of one of the generator's netsplits, which sent them 30 to 40 s into a watch of 45 s.
They touched eight ranges, and a machine short of CPU had reissued all but one of the four that are judged. The generator goes by the wall clock, so the hour decided how long a record had, down to one period.
The backlog is still due at the end of the watch. The drill then waits up to as long again for what netsplits have sent.

## What is still wrong

- **A restart of hundreds of nodes under live relays is unproved.** It may meet the storm of dials above.
- **Memory goes well past 1.5 times its steady figure** in three drills, and had not fallen nine minutes after the overload. Part of that
  is the baseline, which was taken before two horizons of tables had filled. I suspect the allocator for the rest, and did not prove it.
- **A busy node still sometimes drops out of an attempt,** three times in all. That costs a second attempt, and fails nothing.
- **Backlog is not shared fairly.** When a window has taken all that it can, whoever asks first in the next one wins. One of 20 equal
  senders waited 554 s for an acknowledgement.
- **Neither long backlog ran to its end** on real machines. At their rates the hour would take about 30 minutes, and the day 80 to 100.
- **Relays that replay oldest first leave the newest results empty** until they catch up. A sender could put live records first.
