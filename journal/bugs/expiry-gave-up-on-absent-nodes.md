# Messages expired uncounted while their nodes were away

This was a known limit. If two of a crew stayed down until an hour past the retention, the floor passed their windows,
and the messages were dropped when the nodes came back.

The floor waited an hour for anything unreadable, whatever the reason. It now waits for as long as any node is away, and
the hour begins when the last has returned or left. `test_messages_do_not_expire_uncounted_while_the_nodes_that_have_them_are_away`
shows it.

The floor is one number, so all messages then outlive `--retain`, until the node is brought back, replaced or drained.
With every node present the hour still applies, and each gap now gets its own. What is unreadable then is lost, or waits for room that only expiry can
free. A range whose analysis always fails cannot both be kept until it is counted and be deleted on time.
