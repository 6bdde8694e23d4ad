# An IRC connection split at a rename that came before its first message

**Found by** the tester of clients, a model. Two connections shared an address, and the listener restarted. One was then renamed in plain sight, and
became a new person. If the other took the freed nick, its messages went to the first.

**Cause.** A connection was looked up by its mask only when it spoke. After a rename, the mask that would have identified it was gone.
The same happened with no restart, to one that left, came back and was renamed.

**Fix.** A rename looks the connection up as a message does, by the mask that it is leaving. One that the listener has never heard still gets no alias.

**Test.** The three tests of a clone that is renamed, or a nick that is passed on, before a message, in tests/feeds/test_speakers.py.
Random runs of three clones were also compared with the truth, 400 of each kind:

| Runs | Splits before, and now | Merges before, and now |
|---|---|---|
| Restarts, and every rename is seen | 272, 0 | 100, 0 |
| Clones leave and return, and take only new nicks | 120, 0 | 0, 0 |
| Clones leave and return, and take each other's nicks | 147, 60 | 29, 20 |
| Two listeners, and nicks change hands while one is down | 277, 215 | 49, 19 |

**Cost and limits.** A known speaker's rename costs an alias even if they say no more. A few runs that had been right by luck are now wrong, at most 17 of 400,
all where a nick changed hands while its holder or a listener was away.

**What cannot be fixed.** While the listener is down, `ann` leaves and `bob` takes that nick. Or `bob` leaves and `ann` stays. The listener then gets the same lines,
so it takes the one who is left for `ann`. An expected failure shows it.
