# The faster refresh on real machines

## The questions

One machine has understated the lag on real ones by 2.5 to 4.4 times. Its 32 cores also cannot carry Lanternet's full load, its relays, and eight cores for each of several
nodes. So two questions need separate machines.

1. At full load, with relays' own times, does the work before the close still shorten the lag on slow machines whose traffic goes through tunnels? The smallest cluster that
   carries that load is the documented one of 24 two-core machines. The target is 9 s, and release 0.3.0 took up to 22.4 s with equal times.
2. Does one `shoal host` use a large machine's cores with no setting? That takes 12 eight-core machines at the same load. The target is 5 s.

The scripts were rehearsed on loopback with three hosts and an etcd member.

## The first run, at 35fd7e8a

It had 24 two-core machines of 8 GB, three more for etcd and three of eight cores for the relays. There were 2,000,000 users with own times, and a result every 150 s. The first
seven minutes came as backlog. It took 38 core-hours.

| Refresh | Lag, s |
|---|---|
| Two while the backlog came in, over 17 and 30 million messages | 22.9, 20.7 |
| Steady, over 45 million | 9.2, 11.3, 10.0 |
| A node frozen 1.4 s into the analysis | 41.6 |

The two reissues that were checked had exactly the true count, and `verify` agreed with the result of the frozen node's period. The run found four things that one machine had hidden.

- **The slow machines had no CPU to spare.** Of their 13 core-seconds in the 6.5 s after the close, the node's own process took up to 4.3, the seat 3.8, and a third child 1.9. That child was making
  the mate's table, which could have waited. Their event loops were blocked for up to 4.9 s of that time, and every hop waits for those.
- **A lost seat was dealt out, and not taken whole.** The range had a little more records than a mate was allowed to keep ready. Dealing sent 630 MB through one node's event loop, which took 20 to 28 s, and
  did so again in every refresh while the node was away.
- **The long pass ran out of memory at its root,** over only 15 minutes of chat, and used a core there right through a refresh. In so short a range nearly everybody is a stranger to their rooms.
- **Memory was nearly full,** at up to 7.9 of 8 GB, with the resident processes and a reissue's side by side.

Each was mended, and none of the mends can be tried at that size on one machine. So the second run asks the first question again, beside the second.
