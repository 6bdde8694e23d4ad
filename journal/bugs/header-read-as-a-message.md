# A document's header was read as its only message

**Found by** a tester, a model, as a lead. An API's answer had a time, a user and `"message": "ok"` beside its `data`. A small one gave 1 message of 50, with a note.
A large one gave one too many, which 0.3.0 did not.

**Cause.** An object with a message's three fields was a message, whatever it held.

**Fix.** An object whose text is called `message`, and which has messages in `data`, `items`, `records`, `rows` or `results`, is a header. Those are read, and a note names it.

**Test.** `test_an_answer_whose_header_has_a_message_is_read_as_its_data` in tests/records/test_exports.py, and the one after it.

**Cost and limits.** A real message of just that form is left out with the note, and what it holds is read.
