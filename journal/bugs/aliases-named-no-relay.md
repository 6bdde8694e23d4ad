# Real renames were taken for a wrong clock's copies

**Found by** the testers of counting, both models. With one relay whose lag varied from 3 to 120 s, twenty people who held one name in turn were
merged. A rename there and back, repeated after just a wrong clock's error, was dropped.

**Cause.** An alias was stored without its relay, so any alias that followed another by some relay's error was taken for that relay's copy.

**Fix** (`records/reported.py`, `identity/repeats.py`). From format level 4 each sighting of an alias leaves a note of its relay, and a sealed window has
one record for the alias with all its relays. A time that any right relay gave always stands. A wrong relay's time repeats the earliest event that
its error points to and that it has not yet reported, and otherwise it is an event that only that relay saw. Aliases that name no relay keep
[the rule by gaps](wrong-clock-dropped-real-renames.md), in which an error that varies no longer drops a freeing that stands alone.

A slow clock's early giving of a name also took that name from a person to whom an earlier alias had lent it, or who spoke under it with no alias.
It is now dropped if an earlier alias or a right relay's stamp shows such a holder. In heavy traffic a holder with neither can still lose their messages to it.

| Option | Outcome |
|---|---|
| A stamp for each alias | Stamps expire a day before aliases do, and no quota bounds them. By reasoning. |
| The relay as a field of the only record | Twenty copies are then twenty aliases to every quota, and a copy of a saved one can be rejected. By reasoning. |
| One relay for each alias | A relay that only sometimes lags would make everybody's alias doubtful. By reasoning. |
| **The plain record, and a note that is charged only its size** | Built. |

**What failed.** My first version tried a lagging relay's findings by their least error. A narrow finding then took an event that an earlier copy
needed, and two of twelve drawn networks split a person on a cluster. On new seeds, 13 of 350 networks still did, because a rename lagged by an amount that no message had shown. A varying
error now reaches between its findings, and as far again to each side.

One more failed by the rounding of the network itself, which gave a message the very time of its name's freeing.

The tester of these fixes, a model, found two more. I had noted a missing relay as a relay that is never wrong, so a wrong clock's copy of an alias with no `relay` always stood.
Such an alias now has no note. And a slow relay's freeing was taken to be on time if it happened to land beside another, so its known error is now tried first.

**Tests.** `tests/identity/test_several_clocks.py`, and `test_renames_that_recur_are_told_from_their_mistimed_copies`, whose networks fail for 10 of 12 seeds
without the notes. The test of there and back now names its relays, since without them the two inputs are the same records. `test_tallies.py` has the quota.

**Cost.** Each sighting of an alias is one more small record until its window is sealed. A sealed alias grows by its relays' names.

## Why messages still name no relay

They [now do](copies-named-no-relay.md). At first this was judged, and not tried. A stamp for every sighting is twenty records a message, each of which a refresh decodes in Python. One relay inside each saved
message would do, but copies merge because their bytes are equal: in the owner's filter, at hubs, in sealing, in quotas and in the cap on a person's bytes. Each of
those would have to pass over the new field, and which relay came first would differ between a cluster and a central run. Stamping only outvoted relays in full leaves the first
period unstamped, and has no bound where one of three relays is wrong. So in heavy traffic [two guesses remain](../clocks-are-found-once.md#what-is-left).

Relays do not settle [two renames at one instant](../quick-renames.md#one-instant) either. One relay reports the same four records whether one person passed through the
middle name or its holder left as another came. Only that holder's messages differ, and they may be any distance back.
