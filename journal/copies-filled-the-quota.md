# Copies with their own times filled a lane

**Found by** the tester of the record, a model. At the planned load, with 20 relays that each stamp their own copy, 31% of sightings were rejected.

**Cause.** The owner knew copies only by their bytes.

**Fix.** Waiving the charge was not enough, since the quota stands for memory, and twenty rows a message would have failed the analysis instead. Ranges are cut at
whole seconds, so of copies within one second only the first can count. The rest are now dropped before a table is made (`records/seconds.py`). A name is charged once
for a message, and the lane for each second in which it has a copy. Other copies cost the lane only their bytes, which keeps endless copies bounded.

I considered dropping later copies at the owner. That helps only when they arrive in order, and acknowledges records that are on no disk.

A name's limit also followed a new horizon before that applied. It now goes by the slot.

**Cost.** Once a slot has used a 16th of its lane, or a name a 64th of its limit, the owner keeps two more hashes for each message. It forgets those first when memory is short.
Copies that came before are charged in full. Copies spread over more than about ten seconds can still crowd a lane at the planned load.

**Tests.** Those of copies and of the horizon in `tests/windows/test_tallies.py`.
