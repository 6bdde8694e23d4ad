# The cost of a node with little to do

## The problem

A node with almost no traffic used 0.04 core, which is most of the bill at 400 nodes. I expected timers and probes.

## Where it goes

It is paid for each request, convoy and frame, whatever they hold. 25 nodes with TLS used 0.082 core each at 42 sightings a
second from 16 relays each, and 0.072 at 2,500 a second from 4. (All figures are from a 32-core machine with a load of
80 to 160, which inflates them. Compare only those that were run together.) Each wake-up finds the caches cold: the same
call costs 70 µs in a tight loop, and 550 µs when calls are 10 ms apart.

One node of 49, with four relays, under a profiler that doubled its cost to 84 ms a second:

| Work | A second | Share |
|---|---|---|
| Writing and reading frames, with TLS and a task for each call | 50 out and 50 in, about half of them probes and pings | About a third |
| Relays' requests, from HTTP to dealing | 6 | About a third |
| Convoys, owners and appends | 11 convoys, 10 appends | About a sixth |
| The links' ticks, checkups and the watch on mates | | 4% |

## Options

| Option | Outcome |
|---|---|
| **A bare connection for a websocket** | Built, at a827a0c. An echo over TLS in one process took 35 µs for 65 to 73, and 240 to 290 for 540 to 560 when cold. A refresh's payloads take the same path. |
| **Fewer pings** | Built with it. Notes are vouched for each second, not twice a second, and the kernel keeps idle links alive. Not timed alone. |
| No walk of the ring each second | Built. 194 µs became 18 at 1,000 nodes. I had guessed a millisecond. |
| Probing one mate a second, not four | Not built. About 4% by the counts above, and a cut-off node would learn later that it is alone. |
| Not sounding a hub's links | Not built. It keeps acknowledgements quick [when a node pauses](hubs.md#what-went-wrong-on-the-way). |
| Longer gaps between convoys | Not built. They come out of the 2 s of grace. |
| Fewer wake-ups of a seat's thread | Not built. It is woken only for the payload that it awaits, and the loop once for a burst. |

The websocket came from a well-kept library, and I had [thought the profile flat](hubs.md#the-options). But it took a task
to read and another to write, a mask, and a heartbeat timer reset for each frame. HTTP still opens and admits the link.

`python -m benchmarks.ingest --nodes 18 --relays 72 --tls --feeders 1`, the two at the same time, in cores for the median node:

| Websocket | Bare connection |
|---|---|
| 0.084 | 0.076 |
| 0.059 | 0.053 |
| 0.060 | 0.057 |
| 0.065 | 0.057 |

So it saves 5% to 12%. What is left is spread thin. The largest part that could still go is in the relays' hands: each of
their requests costs about a millisecond, however little it holds.
