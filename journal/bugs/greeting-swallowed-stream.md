# A greeting swallowed a whole stream

The tester of clients, a model, found it. A pipe gave one line with a list in it, and then records. None was saved or rejected,
and `send` could exit with 0.

**Cause.** The first line, arriving alone, made the whole pipe a document, whose reader ignored outermost objects.

**Fix.** The choice no longer decides what is read. A document's reader takes an outermost message for a message, and hands over
to the reader of JSON Lines after a value that took one line. That reader in turn opens a line which is a page of messages.

**Test.** `test_a_greeting_that_arrives_alone_does_not_swallow_a_pipe` in tests/records/test_exports.py.
