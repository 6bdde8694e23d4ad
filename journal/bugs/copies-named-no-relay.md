# In heavy traffic a copy could not say which relay sent it

**Found by** the testers of counting, both models, and admitted in the README. Only a sample of heavy traffic has stamps, so a gap alone decided
whose a time was. Beside a slow and a fast relay, a message took the fast time. An edit was taken for the copy of a slow relay that cuts texts. A
cut copy that only those two relays saw counted twice. And a slow relay's rename took the last messages of the name's former holder.

**Cause.** Copies merge because their bytes are equal, so a saved message had no relay.

**Fix** (`records/marks.py`). From format level 4 a saved message ends in a **mark**, which is 32 bits of its relay's name. The three places that
merge copies pass over it, so a message is still saved once, with the mark of one relay that sent those bytes. The mark is in the record, and so it
goes wherever the message does: to seats, listings, evidence, erasures, backups and `verify`.

A mark shows one sender and not all, so it is weaker than a stamp. A relay that lags only at times has its mark on right copies too. The
rules therefore use a mark to rule out the other relays, and still need that relay's own error to account for the gap.

| Option | Outcome |
|---|---|
| A compact note for each sighting | Notes of different relays never merge, so hubs and disks would carry twenty for each message. By reasoning. |
| Stamp a relay in full once it is outvoted | The first period stays ambiguous. By reasoning. |
| A note beside each new message, written by the owner | Every reader that moves messages by name would have to move the notes too. By reasoning. |
| Take a mark for a stamp | An edit with a lagging relay's mark is then that relay's copy of the first text. By reasoning, and a test now guards it. |
| **A mark that only narrows the suspects** | Built. |

[An earlier judgement](aliases-named-no-relay.md#why-messages-still-name-no-relay) was against this, because so much compares bytes. Those
places are the hubs' and the owner's filters, putting records in order, the first copy in a second, the quota's lists of refused records, twins, and the caps. The quota's
mattered most: a refused line whose copy had another mark would have been reported as saved. Putting records in order keeps the least mark, so that the same
batches give the same object.

**What failed.** My first rules left a lagging relay's copy to the gaps that samples had shown. Two of 24 drawn networks then counted it again after a rename.

**Tests.** `tests/identity/test_marks.py`, which takes over four tests that were expected to fail, and the drawn networks with no stamps at all.

**Cost.** Five bytes a sighting on the way to its owner, and five a message in memory and in batches.

**What is left.** Messages from before `shoal upgrade --finish`, and those that name no relay, keep the rule by gaps. And these two cannot be told apart by marks:

| One input | The other |
|---|---|
| A right relay alone sends a cut text, and a fast relay alone the whole one, its error later | All relays send a text and then its edit, which keeps the mark of a relay that lags at times |

They are read as an edit, unless that relay has been seen to alter texts.
