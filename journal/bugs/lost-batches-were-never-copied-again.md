# Lost batches of an open window were never copied again

**Found by** the model that made status read open windows, and as a lead by a model that tested saving. A node that had lost batches failed status
until the window was sealed, and the loss of one more disk meanwhile made the window missing. A node that had been full for a while did not copy what
it had missed either, and status passed.

**Cause.** A node caught up only after a start, or after it had been marked away.

**Fix.** A node with a damaged window does what a starting one does: it begins an epoch, and copies from both mates. It notes which rows are lost before
and after the copy, and excuses them only if they are the same. Deleting those rows would have been simpler, but sealers hold bookmarks that count them,
and would have skipped sound batches. The excuse is only in memory, so a restart copies again. A node that could not write catches up as one that was away does.

**Tests.** `test_a_node_copies_lost_batches_again_so_that_another_disk_may_go` in `tests/cluster/test_last_copies.py`,
`test_a_copy_makes_up_only_for_what_was_lost_before_it` in `tests/windows/test_batch_logs.py`, and
`test_a_member_that_could_not_write_copies_what_it_missed_before_it_counts_as_whole` in `tests/simulation/test_survivors.py`.
