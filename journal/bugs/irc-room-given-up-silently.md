# The listener gave up a secret room, and missed a refusal

The tester of clients, a model, found it. After a kick from a secret room it never came back. A room that refused it with 437
during a raid was not reported.

**Cause.** A room was asked for again only when a list showed it. Refusals were known by a list of numerics, in which 437 stood
for a nick.

**Fix.** A room that it has been in is asked for every 30 s until it is back. Any error that names a room which it has asked for
is a refusal.

**Test.** The last two tests in tests/feeds/test_session.py.

**Cost and limits.** A room that has banned it costs one JOIN every 30 s.
