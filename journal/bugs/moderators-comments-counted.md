# A moderator's comments on a record were counted as chat

**Found by** a tester, a model, as a lead. An array `moderator_comments` added its items to the messages. Release 0.3.0 ignored it.

**Cause.** [Any name that ended in `comments`, `replies` or `children`](reactions-counted-as-replies.md) had come to be taken for replies.

**Fix.** Only listed names are read, such as `latestComments` and `post_comments`. The others are left out with a note.

**Test.** `test_comments_that_may_be_no_part_of_the_chat_are_only_named` in tests/records/test_exports.py.

**Cost and limits.** Real replies under an unlisted name are not read, as in 0.3.0, and the note names their array.
