# Relays a few seconds apart split everybody who renamed

**Found by** the record tester, a model. Twenty people counted as forty with one relay 2.3 s slow, with three relays spread over 2.2 s, and with two relays 5 s apart.
They also did if one relay wrote whole seconds, and people spoke just before they renamed.

**Cause.** Unless a finding blamed its relay, a report over 2 s after the first was a second rename. The old name was free by then, so the new name went to its next holder.
A whole-second stamp put both the freeing and the last line at the start of their second, where the line is the next holder's.

**Fix** (`identity/agreed.py`, `identity/mistimed.py`).

- A giving by other relays repeats the one before it for a minute, if no other alias of the name lies between. A relay's own second report still shows a second rename.
- Where the gap between two relays is known, the later is taken for a fast clock, so its freeings are dropped too.
- A freeing at a whole second gives way to another relay's time within that second, unless the name is given in between.
- A slow clock's early giving is dropped if it lies within 2 s of one that stands. With two slow relays it hid that one, and the next report split the person.

Each rule reads only one name's aliases. A recount for evidence often lacks the other half of a rename, and would otherwise disagree with its result.

| Trial | Before | After |
|---|---|---|
| One person is split, of 4,000 paths of renames on drawn clocks | 1,056 | 16 |
| Lines under a wrong person, in drawn chats with a relay 2.2 s slow | 305 | 0 |
| The same, with two relays 5 s apart | 399 | 0 |

Ten of the 16 were right before. In the one that I read, two renames were a second apart, and a slow relay reported only the second, before anybody's report of the first.
Its later reports used to put that right by chance.

**What failed.** I also let a slow relay's time give way when it was only 1 to 2 s early. Its early giving then hid the first right one, and all the splits came back.

**Tests.** `tests/identity/test_one_rename.py`.

**Cost.** A refresh groups its aliases by name once more. There is no new exchange, and no format changes.

**What is left.** Only a second's first copy of a message is kept. So a next holder's line in the very second of a whole-second freeing now goes to the holder before,
unless an alias gave them the name. Those are the same records as a last line, which is far commoner.

A line that only a later relay saw keeps its time, so it goes to the next holder if it was said within the gap before a rename. Moving it by the known error was not tried.
That has a test that is expected to fail.
