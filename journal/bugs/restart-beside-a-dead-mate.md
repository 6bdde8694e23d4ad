# A node that restarted beside a dead mate could not catch up

**Found by** us, and admitted in the manual. Their open windows were missing until the mate returned. In a cluster of three
that held for every restart, however long the mate had been dead, since a crew always has three members.

**Cause.** A record may be on only the restarted node and the dead one. The restarted disk may be an old image that lacks it,
so the third member's word was not enough.

**Fix.** The two that are left make it enough beforehand (`windows/save/absences.py`). They note the absence in the calendar and
raise the epoch, and the absent node must strike the note out before it confirms again. Each then copies the open windows from the
other. A window that opens later needs no copy. Records that were on the dead node also regain their second live copy that way.

The note is separate from the mark of being away. A node behind one cut link is marked and unmarked every second, and would have
raised the epoch as often.

A tester, a model, read a fault in the first version. A batch that one mate had offered, and that a full disk had refused, was not asked of the
other, whose word then let the node vouch. A failed append now ends the whole try.

I first thought of counting a disk's batches in the ledger, so that a restarted disk could prove itself whole. That would trust
a disk which nothing has checked, and would not help an emptied one.

**What cannot be fixed.** If the second node goes down before the copy is made, about 7 s after the first, these two cannot be told apart:

- The restarted disk is whole.
- It is an image from a moment earlier, and lacks a record that only it and the dead node confirmed.

Sealing would lose that record in the second case, and waiting costs only time in the first. That test is expected to fail.

**Test.** Those of a mate that is down or absent in `tests/simulation/test_emptied_disks.py`.

**Cost.** One write to the calendar and one epoch when a node stays away, and another write before its first confirmation
afterwards. Its mates read their open windows once.
