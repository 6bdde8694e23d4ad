# Counting under load, and over weeks

[The five rules](five-rules.md) were right on a quiet machine. This entry is about the ways in which their answers still depended on load, memory and time.

## Fourteen doubles that went away on a rerun

One drawn scene of 60 relays listed 14 messages twice on a busy machine, and none on a quiet one. My guess was the search for twins, which gave each lane 2 s and then went on
without it. That was a real fault, but not this one. With four clusters on one core the same 14 came back, and were gone once the lead had made 15 more versions.

All 14 were a right relay's cut copy beside the whole text. A second relay cut at the same length, and had stamped a backlog two hours late. Only the range that holds a clock's
times measures it. Until that range had been made again, the late copy passed for a right sighting that fitted nothing, which is what proves an edit.

| Option | Outcome |
|---|---|
| A query waits until the lead has caught up | Not built. An overloaded lead may be minutes behind. |
| A query measures every slot that it reads | Not built. It sees only the messages that it shares with those slots, so it would replace whole measurements by partial ones. |
| **A sighting whose clock may be unmeasured proves no edit** | Built. It holds for far sightings always, and for near ones while a query measures for itself. |

## Keys that were thinned

Keys took 20 bytes each and 1/64 of memory, which at full load kept 8% of the older ones. A far relay with ten messages was then missed about four times in ten.

| Option | Outcome |
|---|---|
| Keep only the keys of messages that few relays saw | By reasoning, it fails: a backlog's twins are ordinary messages. |
| 32-bit keys, and read the object on each hit | By reasoning, 112,000 new keys among 19 million give 500 false hits a review, so most objects are read. |
| **Whole keys in a derived file for each large object** | Built. Memory is one batch of 524,288 keys, and a restart reads no large object again. |

The key without the name had 32 bits. Without thinning, 1,024 strays in 400 lanes would meet about 1,800 false homes. It is now the top 44 bits of the one key, which also
saves a column. The search still reaches back 1,024 slots, so with any longer retention it scans 1.8 times as many keys as with a day's. That is after the result is published.

## Twins that have expired

A backlog's copies outlive the messages that they repeat by as long as it was held. A query then counted them.

| Option | Against it |
|---|---|
| Keep the twins as long as their copies | Any sender could keep everybody's texts for up to 42 hours past the retention. |
| Refuse the range | Retained messages could not be read. |
| Drop what only a far clock saw | It loses that relay's own live lines from the same slot. |
| The result lists up to 32,768 of the copies' hashes | We shipped this first. One relay at full load passes the cap with 13 s of backlog, and the rest then counted twice. |
| List only the exceptions in each relay's slot | A late record of that relay and slot would pass for a copy, and the exceptions have no bound either. |
| **The version's object lists all the hashes, beside the result** | It takes 8 bytes a copy, beside the 36 that its window keeps. Once the twins have expired, a job sends the list to every seat, and its answer has it for `verify`. |

## Weeks of lags

The table of clocks holds about 1,000 entries, and kept the stored ones first. If each of 400 relays lags once a day, it is full on the third day, and no new error finds room.
Dropping old entries would change whom old renames point to. So past half full, each relay's lags of over a day ago become one entry. A slow clock's stay as they are.
A merged entry is not measured again, since every change of the table has all later ranges made again.

## What stricter tests found

The tests of clocks had been eased when the rules were rewritten. With their first inputs and figures back, five failed.

| Input | Outcome |
|---|---|
| Stamps of 0.3.0, with two relays in one second | Mended. An old stamp needs the exact time only beside a rival text. |
| Errors from 3 to 199 s | Mended. Runs of errors that touch are listed as one. |
| A slow relay's edits, whose right copies have not come | Mended. They widened -30 s to as little as -6. |
| Two relays, of which one lags at times | Mended. Such a lag gets no entry unless it alters texts. |
| Twenty edits, each 7 s later on another relay | It has two truths, and is in the input contract. Release 0.4.0 went by whether any third relay existed. |

The fourth is a trade. These are doubles, lost messages, wrong persons, wrong ranges and entries, for 40 scenes of 48,800 messages with 6 relays and 2 to a user.

| Rule | Figures |
|---|---|
| Every unconfirmed gap is stored | 110, 104, 296, 251, 438 |
| None that comes and goes | 145, 103, 337, 257, 348 |
| None, unless it bears out a stored one | 120, 102, 297, 246, 349 |

With 12 relays and 3 to a user the figures moved by one or two. The last rule still broke far clocks with one message in a range, so slow and far gaps are stored as before. That
final form was not measured on the scenes.

Below format level 5, a slow relay may be too small for the sample. Release 0.4.0 let any early copy give way where another relay's steady error accounted for its gap, which also moved right
relays' messages. Now only a relay that was compared with nobody does, and it gets an entry in the table, so that every range agrees.
