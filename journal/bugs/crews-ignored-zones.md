# One zone could hold every copy

The tester of hosts, a model, lost one zone of a healthy cluster and with it acknowledged messages. It took one machine
with three nodes among four small ones, or an add and a drain among three equal zones.

A crew was three neighbours in the ring, and only the ring's order kept zones apart. No order does that for unequal zones,
and a drain or an absence closes the ring up.

A crew is now the first node of each zone from the lane's home, filled up with others only if fewer than three zones are
present. Nodes of 0.3.0 would work out other crews, so the rule is a flag in the roster, which is set from format level 4.
Slots that are already open keep their roster. Status counts windows that were opened while a zone was away until they are
sealed and spread. Status and `shoal init` say when there are too few zones.

`test_a_crew_spans_as_many_zones_as_the_present_nodes_do_after_any_change` shows it.

With unequal zones, the nodes of a small zone now keep more than their share. The same tester then added one node
with no zone to two zones, and it joined every crew. So a zone is not counted if that would give its nodes over four times their
share, or twice for unnamed nodes beside two named zones, and status says that the zones are too few. Finishing the upgrade moves copies once.
