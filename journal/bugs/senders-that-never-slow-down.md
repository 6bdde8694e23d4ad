# Senders that never slowed down took a node down

This was admitted in 0.3.0: four one-core machines [collapsed](../overload.md#senders-need-a-window-too) at 25 times their load, and the cure had been put in our own
senders only. It had not shown on one machine, where nodes have many cores and no TLS. I repeated it with three hosts, TLS, one core for the flooded node,
and 2,400 connections that each sent a megabyte again as soon as it was answered.

| | Before | After |
|---|---|---|
| The node's memory | 4,580 MiB | 1,350 MiB |
| Batches saved in 100 s | 21 | 2,802 |
| Status | The node was down, and could not reach the ledger | All nodes up |
| Longest wait of a live relay that connects anew for each batch | 31 s | 17 s |

Bodies that were being saved had a bound, but refused ones had none. The server read each to its end after the answer, all at once, so a turn of the loop took
seconds. Each connection also kept up to 2 MiB of buffers.

- With over 64 connections, refused bodies are read four at a time, and answered afterwards. So TCP slows a sender that will not slow itself.
- A connection's buffers are smaller, and a node takes no more connections than half of its memory has buffers for.

That bound has a cost. Past it, a new connection waits its turn behind the flood, which is the 17 s above.

I did not shrink the sockets' own buffers, since a link from another region would then stay slow for as long as it lasted.

`test_a_crowd_of_refused_bodies_is_read_a_few_at_a_time_and_answered_only_then` shows it.
