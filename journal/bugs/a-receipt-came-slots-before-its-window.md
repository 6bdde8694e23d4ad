# After full disks, a receipt came several slots before its window

**Found by** the trial `every-disk-full`. A version that had read a slot past a record's acknowledgement lacked it. [The oracle was eased](../truth-oracle.md#records-that-pass-over-a-lost-crew) to allow that.

**Cause.** Nodes come off the list of full disks in turn. For a moment the last two look like a lost crew, so its records pass over the slots that were opened ahead.

**Fix.** While any disk is listed as full, the receipt for such records waits until their slot is the next, if that takes at most 8 s. The oracle and the scenario are again those of release 0.6.0.
Trying the listed crew first would not have done, since its nodes may still be starting.

**Test.** `test_so_does_one_that_passes_over_slots_that_were_opened_with_disks_which_are_full`, in tests/simulation/test_overload.py. Without the wait, its record lay four slots ahead.

**Cost.** Those receipts come up to 8 s later.
