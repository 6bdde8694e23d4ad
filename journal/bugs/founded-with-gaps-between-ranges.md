# A cluster could be founded with gaps between its ranges

**Found** in the documents' own limits. With `--horizon` below `--every`, some chat was in no result, and was not marked missing. `--every 900 --retain 300` did the same.

**Fix.** Founding refuses it, as `shoal settings` already did. A cluster that was founded so still opens, and `shoal settings --every` mends it.

**Test.** `test_no_cluster_is_founded_that_leaves_chat_out_of_every_range`.
