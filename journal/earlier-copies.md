# Earlier copies: how far back a range looks

A message counts once for each person and id, at its smallest `ts`. Release 0.1.0 cut a range out first and merged
copies afterwards. A relay that rounded 14:59.6 up to 15:00 therefore made one message count in two periods, and two
queries that met at any second could add up to more than the whole. Ten of the eleven tests in
`tests/cluster/test_copies.py` failed on that code.

## Why there is a bound

The rule without one compares a period with everything retained: 96 periods by default. Multiplying the figures below by
96, a seat would hold 360 MB for it, and a seat with nothing in memory would decode for 5 s or more. An audit would fetch
a day of messages to check a quarter hour. Every late record would put every later period in doubt, and one lost window
would be a gap in a day's results. None of that was built.

## What was measured

`python -m benchmarks.copies`: four seats of 5,000 users and 115,000 messages each, as threads, on a busy 32-core
machine. Every message in the last 2 s of the first period has a copy in the second. Times are a seat's CPU in ms,
over seven runs in turn. Heavy outages rename a tenth of the users in each of nine splits a period.

| Counting, looking back | Usual outages | Heavy outages |
|---|---|---|
| Not at all | 42 to 53, median 45 | 140 to 187, median 165 |
| One window | 45 to 57, median 51 | 121 to 166, median 144 |
| **One horizon** | 51 to 71, median 63 | 173 to 202, median 185 |

Against 0.1.0's own code, three such series put the medians 14, 21 and 23 ms higher with usual outages, and 33, 48 and
58 ms higher with heavy ones. A profile puts most of the heavy case's extra in the chains of aliases that only earlier
messages spoke under.

| Reading the earlier period from sealed objects, usual outages | ms | Kept |
|---|---|---|
| As tables | 218 to 317 | 256 bytes a message |
| **As stubs: name, id and time** | 57 to 115 | 34 bytes a message, 3.7 MB |

## The choice

One horizon. A window would cover restamping by seconds for a third of the cost, but with a horizon no two neighbouring
periods share a message, which is easier to state and to trust. Its stubs are columns of tables that the seat has
already made.

I expected stubs to be so cheap that a stand-in could make them when it needs them. They would add a quarter to a third
to its cold start, so the second node of each crew makes them between refreshes instead.

An earlier copy under another name goes to its person's seat as an eight-byte id. If it prevails, that name joins
`other_names`, or a recount of the group would not know to ask for it.

A result says how far it looked in `copies_from`. One without that field looked nowhere, and `verify` holds it to that.
An unreadable earlier window is an alias gap rather than a new kind of gap, so clients that already check for gaps, and
the reissue that follows recovery, need no change.

## The oldest horizon

At first messages still expired at `--retain`. On a real cluster a query of the oldest period then counted 1,591 messages
where its result had 1,590, and a reissue counted 2 where 1 was right. `verify` and evidence refused any such result that
had left a message out: with `--retain` equal to `--horizon`, even the latest.

| Option | Outcome |
|---|---|
| Refuse the oldest horizon | Takes away ranges that clients may ask for, and all of them when `--retain` is one horizon. |
| Keep the floor, and delete a horizon below it | A cluster from 0.1.0 would take messages that it had deleted for lost, and try to repair them. |
| **Lower the floor by a horizon** | Built. One period in 96 more on disk by default, and no stored format changes. |

A recount now looks back exactly as far as its result did, or is refused. The look-back is still cut at the floor, because
a floor never falls and 0.1.0 left it a horizon higher. Without the cut, those windows would be gaps that never close.
