# Two IRC connections became one person after the listener reconnected

**Found by** the tester of the fixes to feeds and files, a model. Two connections from one address had each spoken alone. After a
reconnect they spoke together, and counted as one person. Release 0.3.0 counted two.

**Cause.** Both masks had been given to the address by aliases. A new connection knew nothing of those, took each mask for a free
name, and sent no alias for it. The old aliases still held.

**Fix.** Who holds each name now outlasts a connection. It is written to the spool in the transaction that has the aliases, one
row for each person who has changed. Stale people are forgotten by the listener's own hour, and no longer by a connection's.

**Test.** `test_clones_that_each_spoke_alone_are_two_people_after_a_reconnect_or_a_restart` in tests/feeds/test_speakers.py, and
the two after it.

**Ruled out.** Freeing a mask that the listener knows nothing of needs no memory. But a listener that has just been set up would then
split a person whom the others have followed rightly, which is the commoner case.

**Cost and limits.** The spool keeps the mask of everybody without an account who spoke in the last day. A listener knows only the
aliases that it sent itself in that day. At first it trusted them too far, and [overruled other listeners](irc-restarted-listener-overruled.md).
