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

That allowance is too narrow, and `every-disk-full` failed on it once: "version 8 from n3 counts 1319 messages, not 1324 to 1346". Times below are seconds of that trial's clock.
All nodes were listed as full, so the slots through 404 were opened ahead with the usual crews. After the restart, from 401.4 to 402.7, only n0 and n1 were still listed. The five lanes whose crews
have both therefore passed on to slot 406, which the ledger shows was opened without them. Its seals hold 341 late records of the range, all in those five lanes, though all but 11 of the range's
2,306 sightings were acknowledged before 404. Version 8 read through 406, listed the same digests as version 19 for those windows, and passed `shoal verify`. Version 19 counted all 1,327 messages.
The nodes' small disks were gone, so the absent messages were not named one by one. The first guess, that the rebuilt refresh claimed more than it had read, was wrong.

The oracle allows passed-over slots only in an ordeal, and only if a lane is idle in them. Neither held here, since the crews came back in time to use those slots. We first allowed the documented 6 s for
every late record that was acknowledged between that restart and the next healthy status, which was about 12 s. Only the node that takes a record reroutes it, and it goes by its own list of full disks.
So the allowance is now for just the calls that began before that node's own status listed none. It runs from that status, and not from the receipt.
A status that comes late widens it, and can never fail the trial. In one run it ended 5.1 to 5.9 s after the restart, where the cluster was healthy after 7.3 s. Three nodes were still listed at 3.9 s.
It still covers all lanes, since the oracle does not know a name's lane. Each range's newest version must have every message, as before.
Intake could instead hold back a rerouted record's receipt until its slot is the next one, but that adds up to 6 s to saving just when a crew is lost.
It [now does so after full disks](bugs/a-receipt-came-slots-before-its-window.md), and this wider allowance is gone.
