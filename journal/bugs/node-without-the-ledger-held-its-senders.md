# A node without the ledger held its senders

The benchmark of faults showed a batch waiting 16.7 s while two mates had lost only the ledger, though the others had left them out after 5 s.

Those two could not hear of the new view. Their saves went on waiting for the old crew. Each new call waited for a read of the ledger to time out, and got a plain 503,
so a client came back with its next batch, and might try the other of the two next.

Once a node's lease on the tokens has run out and a renewal has failed, it ends its saves, waits only half a second for the ledger, and adds `Shoal-Aside` to its refusals.

The new trial then showed a result 39 s late. The two still answered their mates, but each answer first waited 3 s for the ledger, and a seal asks several times. They now refuse after 0.3 s.
A second attempt also went on waiting for a seat whose node had been marked away. Any attempt now ends then.
And a roll's question, whether they had the ledger, queued behind their other reads until the roll was over. So nothing was acknowledged for 13 s. They now say no after half a second.

`test_a_node_that_has_lost_the_ledger_holds_no_client_until_its_next_read_fails_too` and the trial `mates-lose-the-ledger` show it.
