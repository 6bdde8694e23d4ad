# Status passed over deleted and overwritten batches

**Found by** a model that tested read errors and full disks. One node's logs were deleted and status passed. Replacing another
disk then lost all 60,000 messages in open windows.

**Cause.** Nothing read a member's batches before the window closed.

**Fix.** For each status a node looks at every log's size and time, opens its database afresh, and reads the batches again for up
to a quarter of a second. Status fails until a damaged window is sealed.

**Test.** `test_a_check_finds_what_was_lost_under_a_running_node_and_so_does_its_next_life` in `tests/windows/test_batch_logs.py`.

**Cost.** The reading may take 2% of the appends' time if status is asked for constantly.
