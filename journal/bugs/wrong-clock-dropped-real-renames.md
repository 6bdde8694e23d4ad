# One relay's wrong clock dropped other relays' renames

**Found by** the tester of the record, a model. A stranger's message went to a guest name's earlier holder.

**Cause.** Any alias that repeated another at the distance of any error was dropped, over a whole day of aliases.

**Fix** (`identity/mistimed.py`). A finding holds only for its own times. A repeat stays if the name has another alias in between that the clock did not repeat, or if more relays stamped it than are wrong.
A freeing goes by the giving that it came with. A slow clock's giving is dropped if the name still had a holder. Ranges read aliases wherever they read copies, so a far clock's rename no longer splits a person in the range that it lands in.

**What is left.** Aliases now [store their relays](aliases-named-no-relay.md), and this rule is only for older ones. With those, somebody who repeats a whole there-and-back after just a wrong clock's error leaves the same four records as that clock's copies do.

**Tests.** `test_a_wrong_clock_drops_no_rename_that_really_happened_again` and `test_a_slow_clock_gives_nobody_the_messages_of_a_names_last_holder`.
