# Half an emoji, or one upload, refused a whole export

The tester of files, a model, found it. One lone surrogate ended a document, and somebody's settings file with a comment stopped
its folder.

**Cause.** The streaming parser, ijson, stops at any bad value. Every file in a folder that failed to parse was taken for damaged
chat.

**Fix.** The standard library now decodes one item at a time, and keeps a stray byte or surrogate inside its string. A small
scanner walks the containers around the items, and ijson is no longer needed. A file in a folder that cannot be parsed is passed
over if it names no time with a user or a text. One that is cut short is always reported.

**Test.** tests/records/test_odd_rows.py, and `test_uploads_that_are_no_chat_are_passed_over_and_broken_chat_is_not` in
tests/records/test_folders.py.
