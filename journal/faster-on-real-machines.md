# The faster refresh on real machines

## The questions

One machine has understated the lag on real ones by 2.5 to 4.4 times. Its 32 cores also cannot carry Lanternet's full load, its relays, and eight cores for each of several
nodes. So two questions need separate machines.

1. At full load, with relays' own times, does the work before the close still shorten the lag on slow machines whose traffic goes through tunnels? The smallest cluster that
   carries that load is the documented one of 24 two-core machines. The target is 9 s, and release 0.3.0 took up to 22.4 s with equal times.
2. Does one `shoal host` use a large machine's cores with no setting? That takes 12 eight-core machines at the same load. The target is 5 s.

The scripts were rehearsed on loopback with three hosts and an etcd member.
