# One token could fill a lane, and a new owner forgot its quotas

**Found by** us, and admitted in the manual. A sender with very many quiet names filled a lane, and everybody's lines there were rejected.
When a window's owner failed, the next one let each name and lane use its whole quota again.

**Cause.** Batches mix many senders' records, so an owner knows names and no tokens. And it counted only what it had taken itself, or read from seals.

**Fix.** A lane is now full at seven eighths of its limit, and has a reserve of a quarter. The node that took a refused line sends it again,
straight to the owner, with the token's name. A token may take as much of the reserve as is left. So one token alone still gets the whole limit, one
that floods leaves an eighth to the rest, and nothing changes until a lane is full. Tagging every batch would have cost all traffic something.

An owner whose own disk has 4 MiB more of a window than it has taken reads those batches, and charges the records of the window's own slot.
A copy of such a record is saved again and never refused, since the record may be on only that disk, or may have been acknowledged.

**What stays.** The reserve was later shared by relay too, and all of a token's relays may take three quarters of it. With no such bound, inventing relays would have emptied it. Copies in different seconds still take a row each, because which of them counts
is known only once the clocks have been judged. So twenty relays that all stamp a message in different seconds need twenty times the room.
That room [was later halved](copies-filled-the-quota.md#copies-in-other-seconds).

**Test.** `tests/simulation/test_reserve.py`, and those of tokens and owners in `tests/windows/test_tallies.py`.

**Cost.** A line that meets a full lane travels twice. With several tokens a slot can pass its limit by an eighth.
