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

## The second run, at 5eb3b88d

Both clusters ran at once, with no backlog. This run and the third took 100 core-hours. Running them together was a mistake: the hosts were much busier than before, and I cannot say how much of that was my own load.

| 24 two-core machines | Lag, s | Counts after the close, MB |
|---|---|---|
| Steady | 12.6, 12.7 | 170 |
| Steady, after an early pass that the refresh had cut short | 19.5, 18.1 | 466 in the second |
| A node frozen 1.4 s into the analysis | 26.5 | 464 |
| Still away, and then back | 21.3, 20.3 | 462 |

Keeping a lost seat whole took the frozen node's refresh from 41.6 s to 26.5. The long pass no longer took a node's memory, but it gave no result either: not even one hour fitted.

The 12 eight-core machines first fell behind. The hosts stole up to four of their eight cores while Shoal used one, although eight busy loops ran at 40% to 90% of one loop's speed. I guessed that waking the intake's threads
was the cause, and restarted with those turned off on half of the machines. That changed nothing that I could see: the stolen time was 0.1 to 2.9 cores without them, and 0.4 to 4.0 with. Fresh pages were not the cause either. Their lags were then 33.7, 24.0 and 36.7 s.
Every one of seven refreshes lost its first attempt to a live node, which had usually been silent for under two seconds. A profile of who held the interpreter's lock showed no single long step. So the second question has no good answer yet.

### Noticing a frozen seat sooner

Giving a silent seat up after one second, and not two, gains one second when the node has really frozen. On those machines it cost 10 to 20 s in every refresh, since a mate must then do a large seat's work beside its own. A wait should be
about as long as what giving up would cost. So only seats of under 250,000 records are now given up early. Whether that is right for 400 small machines, of which one is nearly always stalled, has not been tried.

### Seats by their measured pace

This was not built. The gain that was expected of it came from a refresh that did all its work after the close. Now a seat that moves loses its early work: the refresh with a node away took 21.3 s, against 12.7 with every slow machine seated.
It may still pay with 400 small seats, which are cheap to share out.

## The third run, at 8352d080

I gave the last early pass 30 s in place of 10, and restarted the same 24 nodes under load. The lags were 16.0, 13.8, 24.5 and 39.3 s, and their counts were not checked. So the longer time did not show a gain.

The restart left several ranges to reissue, and the long pass was tried again. Reissues that do not fit in the resident processes take two more, and seats ran out of memory at least five times. Two nodes fell silent meanwhile, one of them the next lead. Early passes
have the lowest priority, so they were starved and cut short again. A result every 150 s makes this worse than the default would, since each late record then touches more ranges.

## What to do next

1. Give a node one budget of memory, which a reissue, a long pass and a mate's tables must ask before they start.
2. Let a pass that is cut short keep the sums of the one before it, and let it go ahead of reissues.
3. Ask about the eight-core machines again, alone.
