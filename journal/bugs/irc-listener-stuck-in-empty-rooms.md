# The IRC listener stayed in empty rooms for good

**Found by** the tester of clients, a model. Sixty rooms emptied at once, and the listener stayed in 31. At the server's limit on rooms it then missed new ones.

**Cause.** One `PART` named as many rooms as fit in a line. InspIRCd takes only the first 20 and says nothing, and the listener believed that it had left them all.

**Fix.** A `PART` or a `JOIN` names no more rooms than the server announces in `TARGMAX`, and a `PART` no more than `MAXTARGETS` otherwise.

**Test.** `test_no_request_names_more_rooms_than_the_server_takes` in tests/feeds/test_session.py.

**Ruled out.** Waiting for the server's echo would also cover a limit that is not announced. But an echo that came late would pass for a kick.

**What cannot be fixed.** The same tester found that two listeners stay in an empty room that hides its members, such as an auditorium. Each is told that the room has two
members, and is shown only itself. It is told just the same when the other is a person who has yet to speak, and leaving would lose their messages. An expected failure shows it.
