# The listener took two rooms for one

The tester of clients, a model, found it. On InspIRCd it never joined `#chat^` while it was in `#chat~`.

**Cause.** The server announces `rfc1459`, under which those are one name, and keeps them apart.

**Fix.** On a server that calls itself InspIRCd, the rooms to join are told apart by `strict-rfc1459`. Records are still spelt by
what the server announces.

**What failed.** The first fix spelt records by `strict-rfc1459` too. The tester of the fixes, a model, showed that every message
in a room with `^` in its name then counted twice while a listener of 0.3.0 heard it too. Release 0.3.0 sends `#a~` for both rooms,
so no spelling can both agree with it and keep them apart. Spelling them apart only when a list shows both was ruled out, since
listeners that had seen different lists would name one message's room differently.

**Test.** `test_rooms_are_told_apart_as_the_server_does` in tests/feeds/test_session.py, and the tests after it.

**Cost and limits.** Two such rooms are both heard, and each message counts once, but results show them as one room.
