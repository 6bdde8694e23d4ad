# Name tables

Every refresh gathered all retained aliases, pickled them on the event loop, and resolved them again. With a month of renames, the `people` phase took 5 to 8 s in
place of 0.15 s. Look-ups, evidence and erasures each walked every seal as well, and each had its own code to follow aliases.

## What can be kept

The plan was a checkpoint of who holds which name. That cannot be exact. A range reads aliases from one retention before its look-back, so the name that a person began under
moves along their chain as its oldest links expire. A chain also crosses lanes at every link, so one late alias anywhere may change any lane's answer.

| Option | Outcome |
|---|---|
| Each name's person, updated by new aliases | Wrong after expiry, a late alias or a new measurement of a clock. Not built. |
| Shortcuts along chains, made by a job of the whole cluster and checked by a hash of all lanes | Exact, but the worst lag is still that of the refresh after a late alias, when they are all void. Not built. |
| An index of raw reports by name | Nearly every user speaks in every period, so with real renames "the names that spoke" lead to every alias. Twenty relays with their own times make twenty reports of each. Not built. |
| One table for a lane, updated in place | It would rewrite an estimated 100 MB to 1 GB for each checkpoint, and need a log for erasure. Not built. |
| **A checkpoint for each day or hour, of what the rules made of each name's reports** | Built. |

A checkpoint is a pure function of its windows and a table of clocks. Its key is the fingerprint of their alias objects, so nothing has to tell it of an erasure or a restore.

To make that exact, the rules now look at one **episode** at a time. An episode is a run of one name's reports that lie within a minute of each other, or within a wrong clock's error. A reader takes an
episode's events as they are, unless a newer report, another checkpoint's report, a changed clock or an edge of the range touches it. It works only those out again, with the code that the central run applies
to everything. `tests/identity/test_name_table.py` holds the two equal.

## Following chains

Walks used to ask and be answered, at two exchanges a link, and after three links every alias walked as a Python object. A walk now travels from seat to seat, at one exchange a link, and reads only the names
that it meets. Once that has cost as much as following everything would, the seats jump pointers over all their events as arrays. That step, and sharing out a dead node's lane, still grow with retention.

| One seat with a month of chains, in which all 5,000 people speak | CPU, s |
|---|---|
| As first built | 0.67 |
| The root is sent a name only where there may be a loop, and a speaker with no event in the range is searched for once | 0.30 |

Those two changes were measured only together. By the profile, the first gave most of the gain.

## What it gains

This is `benchmarks.names`, with three nodes that share three cores of a busy machine, and 112,500 messages a lane. Each lag is the mean of two refreshes. With **guests**, each alias lends a user a name that never speaks.
With **chains**, everybody leaves their name for a new one about once a day, so every alias bears on somebody who speaks.

| | Guests, 1 day | 30 days | Chains, 1 day | 30 days |
|---|---|---|---|---|
| Lag, s | 0.85 | 0.88 | 1.61 | 2.26 |
| Just after a restart | 0.84 | 0.86 | 1.60 | 2.05 |
| With a dead node | 1.06 | 1.27 | 2.05 | 3.23 |
| A node's memory, MiB | 188 | 235 | 223 | 299 |
| With its children | 306 | 409 | 410 | 547 |

The goal was 1.2 times one day's. Chains miss it, at 1.3 to 1.6 times, and shortcuts along them are the next thing to try. Memory misses it too, at about 1.3 times. The month is sent within two minutes, in
bursts, and we did not find out how much of the memory is only left over from that.

Erasing a member of a group took 1.0 s with three days of retention and 576 versions (`benchmarks.month`). On a full lane's day, with one core, erasing somebody with 2,304 messages took 30 s. All but 3 s of that went on finding
them and rewriting their windows, and no index helps with a person who speaks in nearly every window.

## Aliases that name no relay

The five rules first dropped no such alias, since a wrong clock's copy cannot be told from a second rename. That was the worse guess: a wrong relay repeats every rename that it sees, and few people rename twice
at just its error. These are 45 drawn networks whose aliases name no relay, on seeds that no test uses.

| Rules | Of 3,892 people, split and joined | Of 2,687 who rename at a clock's error on purpose |
|---|---|---|
| 0.4.0 | 0, 0 | 555, 9 |
| By gaps again, within the measured errors | 1, 0 | 554, 9 |
| The same, with every varying error widened | 1, 0 | 487, 7 |
| Measured errors first, and then widened ones, as now | 0, 0 | 462, 5 |

The one split came from a relay that lagged by 300 to 400 s, and was measured at 302 to 400. One of its copies fell just outside, which seemed to show that it had not repeated the name's aliases.
Widening that error from the start made it explain other clocks' gaps too, and split somebody else.

A rule that looks at one name alone would suit a checkpoint, but cannot be as good. Two real freeings of a busy guest name look just like one and its copy, and only the other halves of the renames differ.
Those are in other lanes. So while some clock is wrong, names with such reports are resolved afresh in every range, at the old cost, and evidence asks every lane for the halves.

## Freeings

The ledger's entry held about 14,000 names, and dropped the oldest. An object would have no such bound, but every lead would have to fetch it and hold it. So the overflow goes to 1,024 shards by hash. A cluster
that never overflows reads nothing more, and one that does reads only its members' shards.
