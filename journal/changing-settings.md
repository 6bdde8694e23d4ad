# Settings that change while the cluster runs

## The problem

The retention, the period and the horizon were fixed when a cluster was made. A team that wanted three days of messages
instead of one had to make a new cluster, and lose its group ids and history. Storing new values is not enough, because
about seventy lines of the source did arithmetic on the three, and each took them to have held for all time.

## The options

These were weighed by their failures and not timed, since none of them does any work worth timing.

| Option | Why it was or was not chosen |
|---|---|
| Overwrite the values | Ranges are named by their end, so a reissue would cover another span under the same name. The simulator's variant `newest-horizon-for-all` is this. |
| Store the settings in each result | It serves evidence and `verify`, but not queries, intake, the floor, or a range that has no version yet. |
| List the earlier settings in the calendar | Chosen. The lanes already grow this way, and backup and restore carry the list with no code of their own. A change costs one write to the ledger. |

**A longer life.** The obvious rule, "now less the retention that applies now", jumps backwards at a change. Intake then
takes records that no range can count, and an alias that had lapsed applies again or not, depending on whether its object
has been deleted yet. The variant `longer-life-brings-back` is this rule, and it miscounts. So the oldest retained time is
a running maximum, and one small type, `Lifetime`, gives it for messages, aliases and results alike.

One alias life for each range would have left the identity code alone. But two overlapping ranges on either side of the
change would then give the same message to different people. So an alias's end depends only on its own time.

**A longer horizon.** Its first range needs two horizons of data, which may have expired. There were three choices.

| Option | Why it was or was not chosen |
|---|---|
| Begin at once | In the variant `longer-horizon-at-once`, the lead asks for expired windows and the refresh stops for good. |
| Clip the first ranges to the floor | A range's start would depend on when it was made, so a reissue could differ from its first version. |
| Hold the floor, and begin once enough is kept | Chosen. With the default day of retention, a horizon of up to about twelve hours does not wait at all. |

**When a change begins.** More lanes begin after the last opened slot. That was the first idea here too, but a replay may
open slots days ahead, and one stray record would put the change off for good. So it begins after the slots that can take
late records.

## Wrong guesses

- Intake checked a late record's age when it chose the record's new slot. A node whose calendar lagged could then put a
  record that was too old into a slot with a shorter retention. The check now comes after the slot has been opened.
- Evidence worked out which slots to read before it had caught up with the calendar. That was harmless while the horizon was fixed.
- A horizon shorter than the period was to be allowed, as it is for a new cluster. But `--every 1800` alone would then
  silently leave half of all chat out of every result, so the horizon follows the period.

The first two were found by reading, and not by the simulator.

## How it was checked

The simulator changes any of the three settings at random among its other faults, often just after a write to the calendar
or the head, and often while an earlier change is still to come. Its checker keeps a timetable of its own, and takes from the
calendar only the time of each change and which of the requests won. It works out ranges and lives by brute force.

| Seeds 500,000 to 500,399 | Count |
|---|---|
| Changes of settings | 5,221 |
| Other faults | 11,488 |
| Acknowledged records | 148,138 |
| Results | 24,214 |
| Of those, reissues | 11,922 |
| Violations | 0 |

On real nodes, one test changes the settings twice under a steady feed, with a node killed in between, and recounts every range.

## What is left

A name's quota goes by the newest horizon as soon as the change is written, and not from the change's own period.
