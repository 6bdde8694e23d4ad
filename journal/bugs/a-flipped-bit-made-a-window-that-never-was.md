# A flipped bit made a window that never was, and the node never caught up

**Found by** the fault trial of corrupt files, once in about six full runs. The node came back, fetched its objects and published versions, but two minutes later status
still said "n1 is catching up on unsealed windows". The run left no disk to look at.

**Cause.** The trial flips three random bytes of each file, so the cause was likely to be a rare offset. We flipped one bit of every used byte of a small `appends-1.db` in turn, and opened each copy.
Of 1,181 copies, 59 opened without complaint and listed a damaged window that nobody had written. A batch's checksum covers its window, but two other places name a window and have no checksum:
the index of the batches, and the table that lists the files of large windows. A window in a slot that was never opened is never sealed and cannot be copied from a mate, so the node stayed behind until
that slot expired. With a flipped lane, the duty that mends windows failed again and again instead. Putting such a row on a real node's disk gave the trial's symptom every time.
In 39 of the copies the true window also read as whole although it was short. That alone loses nothing, since a restarted disk is trusted no more than an old image.

**Fix.** A start compares the index with the table, and makes the index anew if the rows that it lacks are sound. A listed file whose window is not one of the node's unsealed windows, and which has no sound batch
under that window, is struck from the list. The search for stray files then finds its true window by its checksums. After that, none of the 1,181 copies lists a false window.

Our first fix treated any difference between the two as damage to the whole file. A model that tested it showed that one flipped bit then made all the open windows of a lone node missing, where before none had been.

A full `PRAGMA integrity_check` at each start was not chosen. It reads every page, so one unreadable sector among free pages would keep a node from starting.

We cannot prove that this is what the trial met, but reading `windows_behind` showed no other state that lasts while all windows seal.

**Tests.** `test_a_flipped_bit_in_a_batchs_slot_makes_no_new_window_and_no_short_one` in `tests/windows/test_store.py`, and
`test_a_node_catches_up_although_damage_lists_its_batches_under_a_window_that_never_was` in `tests/cluster/test_last_copies.py`.
