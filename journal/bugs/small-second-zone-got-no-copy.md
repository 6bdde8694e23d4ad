# A small second zone got no copy

**Found by** the developers, who listed it as known, and shown on a cluster by a model that tested saving and sealing. With zones
of six nodes and one, losing the large one lost 1,412 of 3,000 sealed messages.

**Cause.** The lower limit for nodes that name no zone was applied to the second named zone too.

**Fix.** It applies only to spanning a third zone. All nodes must work out the same crews, so the roster says which rule it
follows, and `shoal upgrade --finish` makes a new one.

**Test.** `test_the_smaller_of_two_named_zones_takes_up_to_four_times_its_share` in `tests/windows/test_placement.py`.
