# `send -` held back the messages of a live pipe

The tester of clients, a model, found it. Behind `jq .`, none of 500 messages was saved, and stopping the command lost them.

**Cause.** A document's items were passed on only 2,000 at a time.

**Fix.** They are also passed on whenever the next item has not arrived whole. Looking only for an empty buffer was the first try,
but a writer that flushes by size nearly always stops inside an item. The look decodes the item, and that work is kept.

**Test.** `test_a_documents_messages_are_given_as_they_arrive` in tests/records/test_exports.py.

**Cost and limits.** Messages inside an object that has not yet named their room still wait for its end.
