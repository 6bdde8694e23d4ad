# The refresh on 400 and 996 machines

## The questions

One machine can run 256 nodes, but not at their load, and there no node is slower than another. These questions need separate machines.

1. With small seats on a grid of many rows, where does the time after the close go? Does giving up a silent seat after one second drop live nodes? Do a lost rack and a split
   between zones pass as they do on loopback? A grid of 100 one-core machines, each with its share of Lanternet, is the smallest that has slow hosts in most rows.
2. At Lanternet's size, what is the lag when steady, with a frozen node, with a tenth of the machines lost, with a zone split off, and across three regions? What do quick results,
   a long result and a search cost? That takes 400 one-core machines.
3. Do 996 nodes and their relays start together, carry five million users, and come back from a power cut with every acknowledged message? Does `verify` agree there?
4. Do reissues now fit in the memory of the 24 two-core machines, where [they ran out](faster-on-real-machines.md)?

The scripts are rehearsed on loopback first.
