# Where facts are stored

## The problem

Many attacks share no words: a join flood, one picture from hijacked accounts, or accounts that were all made in one hour. Shoal could not even save what would show them.
It rejected a line with no text, and dropped every field that it did not know. Of the 74,092 lines of one generated quarter hour with such attacks, 3,420 were rejected.

Four things made this harder than adding fields.

- Equal records are equal bytes. Uniting copies, notes on saved messages, quotas and sealing all rest on that, in about ten native modules.
- Over 150 places decode or scan messages, and none of them may count a join.
- A tag may be an address, so it must not reach any of the places that show a message to an analyst.
- Most senders have no facts, and must pay nothing.

## The options

Only the chosen ones were built. The others were judged by reading the code, so they have no measurements.

| For a message's facts | For | Against | Fate |
|---|---|---|---|
| Three more fields in the record | Plain | A fifth layout of messages for every native reader, and a new version of the columns. Every message pays. | Not built |
| A record of their own, beside the message | Messages stay the same bytes, so no tag can leak through one | With relays' own times, each of 20 sightings needs such a record, where it now needs a note of about 15 bytes. The id is stored twice, and every reader that wants a tag needs a join. | Not built |
| A suffix of `shown`, as the spelling is | No module that moves records changes. The column of nicks is a dictionary, so an account's `created` is stored once in a window. | Copies that differ in facts stay separate records, and whoever shows facts must pool them. | **Chosen** |
| The same, with copies' facts united when they are saved | One record for a message | A note names its message by a hash of the body. Uniting would change that body under notes that are still on their way, and lose sightings. | Not built |

| For a join or a part | For | Against | Fate |
|---|---|---|---|
| A message with a flag | It gets sightings, notes and columns for nothing | Each reader must remember to leave it out, and one that forgets gives a wrong count. | Not built |
| A kind of record of its own | Tables already pass over other kinds, so it is in no count by construction. | It has no sightings. Each copy with another time is whole in the batches, until sealing keeps the earliest. | **Chosen** |

That record has five fields, with its id and kind among its facts. Records sort by their number of fields first, so it comes before every message, and the
code that takes the messages to be the end of a sorted blob did not change.

## What it costs

These are for 70,672 lines without facts, on one core of a busy machine. The old and the new native modules were loaded into one process and run alternately, 150 times each.
Timing them in separate processes was of no use, because the same code then varied by a factor of two.

| Step | Before, in ns a line (median) | After | Median of the paired ratios |
|---|---|---|---|
| Parsing | 272 | 272 | 1.00 |
| Dealing to windows | 63 | 64 | 1.03 |
| Uniting copies | 421 | 422 | 1.01 |
| Charging quotas | 99 | 98 | 0.99 |

The sealed objects of those lines are the same bytes as before. With their facts and 3,420 lines of joins and parts, they grow from 1.90 MB to 2.17 MB.
Nearly every one of those lines has a `created`. The cost of joins with 20 sightings each was not measured.

On a cluster of three nodes, all 74,092 lines were saved, and a listing gave back each of the 55,629 messages, joins and parts with its facts.
The 21 groups had the same members and keywords as without facts, and `verify` agreed.

## What was easy to miss

- **The cap of 4,096 bytes a second** went by a record's size, so long tags would have left a person's words unread. It now leaves facts out.
- **An erasure reads only the objects that a segment lists for the name.** Somebody who had only joined was in no segment, so their tag would have stayed.
- **An erasure reaches past the clock only as far as the person's last message.** A join from a fast clock, or in a replay's open window, outlived it. It now goes by joins and parts too.
- **A seal with no records keeps no object.** Joins therefore count among a window's `records`, as aliases do.
- **A line with `kind` and no `text` may have its words under `message` or `content`.** The file reader used to convert such a line because the parser rejected it. Now the parser takes it for a join, so the reader looks for those names first.
- **The audit log stores a call's address and body,** and outlasts an erasure. It hides a tag in both.

## During an upgrade

Release 0.6.0 would show a message's facts as part of its nick, to analysts too. So nothing with facts can be saved before the upgrade is finished.
Answering 503 would stop every sender that already has a field called `tags`. Holding facts aside would need a second store with its own repair and erasure, for a few hours of use.
So a line is taken exactly as 0.6.0 takes it, and the receipt says what was left out.
