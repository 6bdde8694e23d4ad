# Expiry deleted a whole sound pack

**Found by** a model that tested read errors and full disks. A backup that ran during expiry cost 1,019 of 3,000 sealed messages,
on all three nodes, with no line in any log.

**Cause.** Repacking counted a pack's members as placed, and at its end deleted every pack that was doubted by then. A request for
an object that had just been cut off failed, and so cast doubt on the pack.

**Fix.** Each pack is judged once. Only one that was passed over as unreadable may go, and only when every kept object is in a
pack that was read or written in the same pass. A read that fails during a change to its file waits for that change before it
doubts anything.

**Test.** `test_a_read_that_fails_in_the_middle_of_packing_loses_nothing` and the test after it, in `tests/windows/test_packs.py`.
