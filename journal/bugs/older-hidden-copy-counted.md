# An older hidden copy counted again

**Found by** the tester of clients, a model. An editor's copy of an export that starts with its newest message made 350 messages of 200.

**Cause.** A hidden file was compared only with files that have the same first message.

**Fix.** It is compared with every shown file.

**Test.** `test_an_older_hidden_copy_of_an_export_that_starts_with_its_newest_is_not_counted` in tests/records/test_folders.py.

**Cost and limits.** A folder with a hidden file of chat is read twice.
