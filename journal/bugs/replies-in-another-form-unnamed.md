# Replies that could not be read were not named

**Found by** the tester of clients, a model. Mapped Mattermost and YouTube exports, and replies under `edges[].node`, lost three quarters
of their messages with no note.

**Cause.** An array inside a message was named only if one of its items could be read as a message.

**Fix.** Objects in an array that is named like replies are counted in a note whenever they are not read. Slack's pointers, which have only a user and a time, are not.

**Test.** `test_replies_that_cannot_be_read_are_named` in tests/records/test_exports.py.

**Cost and limits.** Such replies are still not read, since that would be to support new formats.
