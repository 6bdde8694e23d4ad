# A cut copy at a range's edge hid the whole text

**Found by** the tester of the record, a model. `visit` at 899.9 s counted, and `visit scam.example now` at 900.1 s was in no range. A cut copy also counted twice beside a whole one in another case.

**Cause.** The earliest copy chose the range, and only a copy inside it could count. Cuts were compared with their case.

**Fix.** The earliest whole copy counts, wherever it is. A first version cannot look ahead, so the next range says that it has `taken_over` a message, and the lead reissues the one before.
Cuts are compared without case.

**Cost.** Until that reissue, both newest versions have the message. **Test.** "Cut before the start", "cut before the end" and "cut in another case" in `tests/identity/test_people.py`. The first used to demand the loss.
