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

## Copies in other seconds

A copy in another second was still charged as a whole message, so twenty relays whose stamps lay seconds apart filled a lane at the planned load.
But such a copy never reaches the detector. It needed as much only because counting decoded every rival at once.

Rivals are now decoded 50,000 at a time. A copy costs its lane three times its size and 128 bytes, and its name only its size when the lane is crowded.
I ran one lane of a 2 GiB node at the planned load, in one process, with records of 96 bytes and twenty copies 3 s apart. A slot was charged 168 MiB of its 341,
and nothing was refused. Counting a period with its look-back peaked at 1,225 MiB and took 44 s on one core.

Dropping all but a message's first few seconds would be cheaper. Which copy counts is not known until the vote, and a name's next holder may repeat an id, so I did not.

The lane's limit stands for memory, so it remains. By the same sum, that node is full at that load once every record has over 215 bytes and twenty different seconds.
`test_twenty_relays_whose_stamps_are_seconds_apart_do_not_fill_the_lane` now passes.
