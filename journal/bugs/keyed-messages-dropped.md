# Messages that an object held by key were dropped without a word

**Found by** the tester of clients, a model. One room of an export had an object for its `messages`, as PHP writes a list with a gap. Its 96 messages vanished.

**Cause.** Only an array's items were ever asked whether they were messages.

**Fix.** Messages that are an object's members are counted, and a note names them as left out. The same goes for replies in that form.

**Test.** `test_messages_that_an_object_holds_by_key_are_named` in tests/records/test_exports.py, and the one after it.

**Cost and limits.** They are still not read. That would be a new format, and would count a header's `last_message` twice. Such a member now gets the note too.
