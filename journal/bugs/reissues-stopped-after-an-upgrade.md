# Reissues stopped when an upgrade was finished

**Found by** the fault trial `small-rolling-upgrade`, once. From the second in which the upgrade was finished, no range was reissued for over three minutes, while first results went on. Three versions lacked up to 2% of their messages, which had come late.
Status showed eight reissues waiting, and no log had an error.

**Cause.** A slow clock's error is taken off only once the upgrade is finished, and each seat asked its own node's page whether it was. Every seat works the table of wrong clocks out for itself, and has one more round if that table has changed.
So if the upgrade ended just as a reissue's seats began, those that had heard of it went into that round, and the others went past it. All then waited for each other, and all answered their polls. The attempt would have been given up after 375 s, and no other reissue starts meanwhile.
In a refresh with a clock that was newly wrong, all seats would have had that round, and counted by different tables.

**Wrong guess.** We first took back [a change to the review of twins](three-wrong-clocks-gave-three-counts.md), as the only suspect that we had. It has no part in this cause.

**Fix.** The lead writes into the plan whether the upgrade is finished, and every seat goes by that. The other setting that applies at once, `lone_rooms`, changes no round, and the root already settles it.

**Test.** `tests/simulation/whole/test_upgrades_end.py` lets only some of five whole nodes hear of the upgrade's end, and sends a late record. Without the fix, the range was not reissued for 11 of the 13 sets of nodes that we tried, and for at least five of them nothing was logged.
The failed trial's own logs were gone by then, so it is the match of moment, traffic and symptom that ties it to this cause.
