# Status passed for five seconds after an etcd member had gone

The tester of hosts, a model, rebuilt etcd hosts from a script that waited for `shoal status --check`. It passed while the
first was still booting, the second was rebuilt too, and the ledger was lost.

A node used its last survey of the members again for 5 s. It now does so only if a member was down. Otherwise a status waits
for a survey that began after it was asked for, and those who ask together share one.

`test_a_member_that_has_just_gone_is_not_said_to_serve` shows it. It costs one read of each member for each status.
