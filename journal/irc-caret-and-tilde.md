# The listener took two rooms for one

The tester of clients, a model, found it. On InspIRCd it never joined `#chat^` while it was in `#chat~`.

**Cause.** The server announces `rfc1459`, under which those are one name, and keeps them apart.

**Fix.** A server that calls itself InspIRCd is folded by `strict-rfc1459`. Learning it from a list that shows both was ruled out,
since listeners that had seen different lists would then name one message's room differently.

**Test.** `test_rooms_are_told_apart_as_the_server_does` in tests/feeds/test_session.py.

**Cost and limits.** Messages in a room with `^` in its name count twice while listeners of both releases hear it.
