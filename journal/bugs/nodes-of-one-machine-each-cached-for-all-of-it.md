# The nodes of one machine each sized their caches for all of it

Release 0.3.0 admitted that 24 nodes on one machine [had filled its 125 GB](../four-hundred-machines.md), and that nothing bounds the last window's backlog on a replay clock.

The second is no danger to memory. I sent a day of chat with 20 copies to three nodes that were told they had 2 GiB: 4,320,000 messages in 86 million sightings.

| Clock | Peak memory of a node with its children | Ranges counted exactly |
|---|---|---|
| Wall, with the relays starting 6 s apart | 989 MiB | 144 of 144 |
| Replay, with all of it in a period's last window | 403 MiB | 144 of 144 |

What was unbounded is the sum. Each node may keep tables in half of its memory, and known copies in up to a sixth. With no container, each of the 24 took that
to be the whole machine's. The nodes of one host now divide its memory between them for those two caches. Quotas are as they were. I could not repeat the
run of 125 GB itself.

`test_the_nodes_of_one_machine_share_its_memory_for_their_tables` and its twin for known copies show it.
