# An update replaced a whole backup with one that lacked objects

**Found by** the tester of the operator's tools, a model.

**Cause.** The new backup was always written, and the old one's objects deleted.

**Fix.** The old one stays if the new one lacks anything more, or is of another cluster or an earlier version. Three
more ways to get worse are closed: an update without `--messages` deleted the messages, one from a client's folder
dropped the authority's key, and two at once deleted each other's objects.

**Test.** `test_an_update_mends_a_damaged_object_keeps_the_messages_and_never_makes_the_folder_worse` in
`tests/cluster/test_backup_faults.py`.

A tester of this fix, a model, found a fourth way: an update from a cluster that had been restored without messages. That is
refused too, and so is one from a cluster that was restored from an earlier backup.

## Two clusters that were founded in one window

The tester of the operator's tools, a model, found that an update took them for one, and replaced the other's backup. They must now also share a token, as for a restore's records.
The test is in `tests/cluster/test_backup_faults.py`.
