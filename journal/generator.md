# A network that any relay can make alone

## The problem

At full scale each of 400 one-core machines must make its own 2,500 sightings a second beside a running node, and about
20 of them must agree byte for byte on each message without talking. The truth for 45 million messages has to be
exact, or "every message counted once" cannot be checked. A generator that draws a period from one random sequence
can do neither: a relay would make all 45 million to keep a twentieth.

All timings are from a shared 32-core machine, with the `lanternet` preset.

## Finding a relay's messages

Every draw is a hash of what it is about, so any part can be made alone. What remains is to list one relay's messages
in one second without visiting the others.

| Option | Cost for one relay's second |
|---|---|
| Draw the whole network's speakers, then filter | 35 to 40 ms, before any text |
| A timetable for the relay's users, once a period | Not built: 2.25 million rows at the moment of the refresh |
| **Cohorts**: 2,048 sets of users that share their relays, each with its own draw in each second | 1.3 to 2.9 ms |

The price of cohorts is that a network has 2,048 patterns of visibility, and not one for each user. Cohorts cut across
rooms, and names are scrambled, so they line up with neither rooms nor lanes.

Bursts come from thinning: a candidate survives if its user is at the keyboard and its room is lively, both hashes of
the time. That keeps seconds independent, where a model of sessions would need to look back. It costs 2.2 candidates a
message, and the truth pays for that too: 15 s on one core for 45 million messages, and 4.8 to 6.9 s on four.

Rates are fixed-point integers and distributions are integer tables, because `exp` and `log` may differ in the last
bit between processors. Floats are still rounded once, when the tables are built, so a disagreement is very unlikely
rather than impossible. With numpy's AVX2 and AVX-512 code turned off, plain powers did give other bits, while the
tables and a minute of two relays' traffic were identical.

## Making the text

| Option | 1,886 lines |
|---|---|
| An f-string and a join for each line, with words looked up in a dictionary | 8.0 to 12.2 ms |
| **8-byte pieces padded with NULs**, gathered by numpy, with one `bytes.translate` to delete the padding | 1.9 to 2.7 ms |

The pieces also need no vocabulary in memory: 8,192 stems and 10,240 endings spell 8 million words and 16 million
names. A line is left unclosed, and each relay's name is the separator of its `join`, so a process that serves 50
relays spells a message once. All told a sighting costs 4.5 µs for one relay and 2.4 µs for fifty, without HTTP.

We expected the text to dominate. The largest single item is `searchsorted` over the 2 million running totals that
choose speakers and the people they address: 27% of the time. It was left, since a relay's whole feed takes 1.9% of a
core against a budget of 8%.

A pure Zipf law with exponent 1.14 would leave about 88% of distinct words said once (the share is one over the
exponent), against half in real logs. So the law steepens to 2 after rank 4,000, which gives 45%.

## Groups and decoys

Their messages are few, so every relay scripts all of them for a period, in about 40 ms, and keeps its share. A live
feed does that mid-period, at a second that depends on the relay.

The first plan was one timetable, repeated every period. It fails over long ranges: the same crowd reacting to the same
news every 15 minutes is a coordinated group. Decoys are therefore cast anew each period. Groups with several turns
draw one in each part of the period. A flood or raid does keep its offset, as that is the only way for every sliding
horizon to hold exactly one.

Plain or hard is computed from a group's behaviour and size. The rule was written before any detector ran on this
traffic, and the generator was not tuned against one.

## Keeping the count exact through renames

A message seen under a new name counts twice unless its alias arrives too. Three rules make sure that it does, for any
range and any subset of relays:

- Only relays that are neither cut nor silenced in that period use new names, and each announces them itself.
- New names last no longer than their period, so the files of an aligned period hold no earlier record.
- A stream that opens during a split first announces the renames in force.

Sending an alias with every renamed message would need none of these. It was not built, because each alias is kept for
a day, and their number would grow with messages and not with renames.

## Measuring acknowledgements

A batch is timed from when it is queued, not from when it is sent. Otherwise a stalled cluster with 8 batches in flight
would hide the wait of all those behind them. When a full queue stops generation, `behind_s` shows the rest.

The report's `backlog` was first sampled just after each dispatch, so a healthy feed almost never showed 0, and a test
that waited for 0 took up to 117 s. It is now counted down as each answer arrives.

## Against real chat

| Measure | Generated, 45,673 messages | #ubuntu logs, 46,252 messages |
|---|---|---|
| Words a message: mean; mu and sigma of the logarithm | 10.7; 1.92, 0.97 | 10.3; 1.92, 0.97 |
| Zipf slope over ranks 10 to 10,000 | 1.04 | 1.11 |
| Distinct words that occur once | 45% | 48% |
| Written by the top tenth of speakers | 50% | 48% |
| Starts with another speaker's name | 44% | 44% |
| A word outside the top 500, said again by its user within 2 minutes; when shuffled | 11.6%; 1.4% | 13.6%; 0.2% |
| The same text from another user of the room | 1.7% | 0.6% |

The generated column is `--preset no-groups --users 2000`. The logs are those of Kummerfeld et al., "A Large-Scale
Corpus for Conversation Disentanglement" (ACL 2019, CC BY 4.0).

## What it costs

Measured on a shared 32-core AMD EPYC machine. Files and truth are three runs each; a feed is one run of 40 s into a
server that only acknowledges.

| Command | Makes | Takes |
|---|---|---|
| `--out D --users 3000` | 74,000 messages, 33 MB | 1.3 to 1.7 s |
| `--out D --users 200000 --workers 4` | 4.5 million messages, 2.0 GB | 9.2 to 11.2 s |
| `--truth F --preset lanternet --workers 4` | The counts of 45 million messages | 6.0 to 6.9 s |
| `--cluster D --preset lanternet --relay 7` | 2,300 sightings a second | 1.9% of a core, 131 MiB; first batch after 1.4 s |
| `--cluster D --preset lanternet --relay 0-49` | 114,000 sightings a second | 46% of a core, 223 MiB |

A cut relay also holds its backlog in memory, at 155 bytes a sighting.
