# Two rooms that hold only the same flood count as one

The documents admitted it. Files with neither ids nor rooms are merged if they share a fifth of their texts. This is still so.

**Cause.** Two such files can be equal byte for byte, and so can two exports of one room. Nothing in them tells which.

**Fix.** None is possible from the files. Counting them apart would double a log and its rotated copy, and stopping would refuse
both ordinary cases. Standard error says which reading was taken, and that `--room-from file` gives the other.

**Test.** `test_a_flood_that_fills_two_rooms_counts_in_each` in tests/records/test_folders.py is an expected failure.
