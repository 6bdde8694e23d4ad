# An oracle that knows the truth, and none of the rules

## The problem

The fault trials' oracle had its own copy of the rules for aliases and copies, down to the limits of 1, 2 and 60 s. It could show that the
cluster and plain Python agreed under faults. It could not show that a rule was wrong, and its traffic had no wrong clock, since the copy
had no vote.

## Options

| Option | Outcome |
|---|---|
| Copy the five new rules into the oracle | Not built. It has the same blindness, and the rules are longer than before. |
| Use the central run as the oracle | Not built. `verify` already does that, and it shares the rules. |
| Let each line carry its truth in a field that Shoal ignores | Chosen. Histories stay one file, and hand-written ones need the field only where a line is not what it seems. |

The traffic keeps who really holds each name, and which aliases a cluster must have saved to know that. While one of those is in flight, any
holder may count. A message counts once, in the range in which a right clock first saw it.

## What it found

| Code | Traffic | Trials |
|---|---|---|
| The sampled vote of 0.4.0 | As before | 2 of 2 held |
| The same | With a relay that is 3 s slow and cuts texts, beside three right ones | 0 of 2 held. Other relays' messages were moved to later ranges. |
| The five rules, as first written | The same | About four in five failed. |

The last row was a real fault that every scene test had passed. The traffic has pairs in which a second relay stamps a message seconds later. A right
relay that shared few messages was then measured as wrong, abstained, and let the later copy set the time. [The five rules](five-rules.md) has the cure.

The trial with a short retention then found that a query near the edge of retention counts a far copy whose earlier twin has expired, and said nothing, while the
published version rightly left it out. Keeping the twins would put off expiry without bound, so such an answer now says `clocks_capped`. The read-back used to demand
that every version equal a query. Where the query says that, it now holds the version to the oracle's bounds, as it does for a range that has expired.

## What it costs

It checks three things less closely than the old one did, because they have no truth to check against.

- A name that two aliases give to different people at one instant may count for either. So may a loop of names.
- A former holder's name is compared without its `(until ...)`.
- No name has two aliases within 3 s, and no copy drifts back across a rename.

The old resolver is now `tests/identity/plain_names.py`, and `test_people.py` still compares those cases with it exactly.

## Records that pass over a lost crew

The oracle held that a late record is in a window at most one slot after its acknowledgement. That is untrue just after a crew is lost. Nodes that shed work had opened slots 6 s ahead with
that crew, so its records went to the slot after those. One trial failed on this: a reissue that read up to those slots counted 851 messages of 1,165, and the next counted all.
So for the first 16 s of an ordeal, which is 10 s to agree on the view and the 6 s, the oracle allows those slots too. Every other bound stands, and every message must still reach a newest version.
