# A returned node waited seconds for a roll call

A model that reviewed the tests found that a wait had grown from 3 s to 10 s. A second fault in that time stopped the node's lanes.

A node that wakes hears of the roll that marked it away only then. It took that roll for a new one, and kept the gap between rolls before it called its own.
It now goes by the roll's date. The gap still holds for a roll that truly is new, so a rack that returns node by node does not call one for each.

`test_an_absent_mate_that_confirms_again_is_needed_again` has its 3 s back.
