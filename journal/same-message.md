# When two records are one message, and whose time counts

Release 0.1.0 counted one message for each person and id, at the smallest time. That dropped every edit, and messages
whose ids ran for each room or restarted, with no trace. And one relay ten minutes slow moved 21,694 messages that others
had stamped rightly.

The vote, and how a copy is tied to its relay, have since [changed](clocks-are-found-once.md).

## What makes a copy

| Key | Outcome |
|---|---|
| Person and id | Loses the messages above. |
| The whole record | A relay that stamps its own time, strips colour or cuts long lines doubles its messages. |
| Person, id and room, and a time within seconds | A wrong clock doubles its messages, and one id on a quick flood hides it. |
| **Person, id, room and keywords, with cut texts joined to their whole** | Built. |

Ingest still merges only equal bytes. The rest is decided when counting, and only for rows whose person and id repeat.

A text that starts another may be a cut copy, or a harmless post that was edited into spam. Joining them at any distance
would hide the spam, so they join only within 2 s, or a known clock error apart, and the whole text counts. The price is a
double count when a relay both cuts texts and has a wrong clock that nobody outvotes. The same text under the same id in
the same room stays one message however often it is said: nothing saved tells that from a wrong clock.

Records around a range used to be kept as name, id and time. They now keep their bytes too, about 100 more a message, and
get keywords only if their id recurs in the range.

| Counting 200,000 records on one seat, ns each, best of three runs in turn on a busy machine | 0.1.0 | Now |
|---|---|---|
| No copies | 150 to 200 | 310 to 340 |
| Four copies, each with its own time | 450 to 490 | 490 to 680 |
| Every message also cut short | | 4,300 to 5,900 |
| One id on everything | | 6,600 to 8,800 |

The last two read each text in Python.

## The vote

Nineteen right copies merge into one record, and the wrong one is another. So the saved messages hold no majority: "one
relay is slow" and "all the others are fast" look the same.

| Option, by reasoning | Outcome |
|---|---|
| The latest time, or the median of the distinct ones | The first lets a fast clock win. The second has only two times to choose from. |
| Compare with the time of arrival | Cannot tell a slow clock from a backlog, and says nothing of files or a replay. |
| Save every sighting's relay | Twenty records a message, where there is one. |
| Have the owner count copies | Sending again would be a vote, and hubs drop copies on the way. |
| **Save a sample of (message, relay, time)** | Built. |

A clock's error belongs to the relay, so a few messages are enough to learn it. The sample goes by a hash of name and id,
so a message's relays are sampled together: one message in 1,024, and more while a node has seen little of a slot. Seats
vote on their own stamps, and share the errors with the list of relays heard. The earliest copy then counts, unless
another follows it by a slow clock's error. A fast clock never had the earliest copy, so it needs no rule.

The true copy may lie after the range, so a range also looks ahead as far as it has read, up to a horizon. On the wall
clock the slow copy arrives with the true one, so no version sees it alone. On a replay a period's first version does, and
is reissued after the next.

A wrong time can also fall on the wrong side of a rename, and so under another person. Once a clock is known to be wrong,
copies are therefore merged under the name that spoke before they are merged under people, and that clock's twin of an
alias is dropped if it would free a name twice or lead to its next holder.

With one of 20 relays ten minutes slow, a period of generated traffic has the same 235,752 messages and 36 groups as without.

## Too many relays

A new relay name on each line made every result 18.6 MB for a day. A result now lists what fits in 64 KiB of names, those
heard in most slots first, so real relays stay. That rank cannot be merged from lists that seats have already cut, so a
capped range takes one more exchange, to rank each relay at one seat. A capped result teaches the next no new names. With
a million names the period's result is 390 kB, the next is its usual 13 kB, and the largest node peaks at 529 MiB.
