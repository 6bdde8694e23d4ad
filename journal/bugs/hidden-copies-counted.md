# A copy in a hidden folder doubled an export

**Found by** the tester of the fixes to feeds and files. A notebook's checkpoint beside a Slack export made 400 messages
of 200.

**Cause.** Hidden folders had begun to be read, since a room's name may start with a dot. The copy's path gave it
another room.

**Fix.** A hidden file is passed over, with a note, if a file that is not hidden starts with the same message and has
all of its messages.

**Test.** `test_a_copy_in_a_hidden_folder_is_named_and_not_counted` in `tests/records/test_folders.py`.

Both files are read once more for the comparison. A hidden file with any message of its own is read whole.
