# Nodes in one container each counted on all its memory

A model that tested Shoal's assumptions about its machines read that only the machine's memory was divided among a host's nodes.

Dividing every limit too would starve nodes that have one each. So a limit is divided among the nodes that really run under it. That was tried only on mock files, in
`test_nodes_share_a_limit_only_with_those_that_run_under_it`.

The same reader saw that the manual's systemd unit lacked `OOMPolicy=continue`, so a child that the kernel ended would stop its whole host. It has it now. No test runs systemd.
