# An update kept a damaged object, and the restore refused the backup

**Found by** the tester of the operator's tools, a model.

**Cause.** A file was trusted by its name.

**Fix.** Each is checked against its digest, and fetched again if it fails. So an update reads the whole folder once.

**Test.** `test_an_update_mends_a_damaged_object_keeps_the_messages_and_never_makes_the_folder_worse` in
`tests/cluster/test_backup_faults.py`.
