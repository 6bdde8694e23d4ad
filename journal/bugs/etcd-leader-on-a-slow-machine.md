# An etcd leader with a slow disk or processor kept its role

The known issues admitted it. Every call to the ledger waits for the leader, and only [a slow link](slow-etcd-leader-stopped-results.md) had it replaced. That rule goes by the quickest of several answers,
which a slow disk does not lengthen, and a starved process gives in its bursts.

Every ten seconds, each follower's supervisor now reads how long the leader's log has taken to sync, from etcd's own metrics, and times one answer. If either is over 100 ms, it measures all the members at once.
It asks for the leadership if the leader is five times as slow as itself and a whole quorum. So members that share a crowded machine do not pass the role round.
A stall counts only if a third member waits for the leader too, since one unsteady link looks the same.

`test_a_leader_with_a_slow_machine_is_replaced_once` shows it on a simulated clock.
