# Watching every message without a collector

Nine accounts posted a reported scam link, and Shoal showed no group. The detector is right not to call nine scattered messages a campaign,
but the team wanted to hear of each.

## Who keeps track

| Option | Against it |
|---|---|
| Match at intake | It is on the path of every acknowledgement, and sees each message once for every relay. |
| Each lane searches on sealing, and logs its own events | A node that dies must leave its place to a mate, which is a ledger write for each window. A common word would be 400 events a slot. |
| **One node asks all lanes along the grid, once a slot** | Chosen. It makes one write a slot, which holds both the progress and the events. With no watch, nothing is searched or written. |

The first two were not built. Only counts come back. A lane that gives no answer is listed and asked again, so a lost window holds up no later one. A slot that
ends a period waits for that period's result, for up to 30 s.

An event holds only the slot and up to 20 lanes that matched. Its messages are read again when it is sent or shown. So no message passes through
the ledger, and erasure and expiry reach unsent matches with no code of their own.

## Reading the window again

We expected to use the refresh's tables, but they leave a very loud user's texts unread. The segments' index is not ready when a window is
sealed, and saves little for one window. So the search reads the sealed object in a child process. These are the CPU times for a synthetic window of 18,750 messages,
which is a full lane's 150 s. Three in a hundred had a link. Each is the median of seven runs on a shared machine.

| Watches | Matches | CPU, ms |
|---|---|---|
| A rare word | 0 | 17 |
| A common word | 9,755 | 20 |
| A site | 0 | 17 |
| A numeric address, for which every text is cut again | 0 | 60 |
| 100 words and 100 sites | 6,938 | 30 |

That is at most 0.04% of a core, so nothing more was tried.

## Copies

A slow relay's copy, or a batch that is sent again, lands in a later window and would raise a second alert. Full counting needs every lane's aliases and clocks.
Instead, a lane that has found a match also searches its windows around that message's own time, and its last six if the message is late. It drops
matches with the same user, id and room. A copy that this misses costs a second alert, which is the safe side.

## Groups

The verdict `watch` was only a label. Growth could not be `joined` in the tracking, since a crew whose members take turns would alert in every period. It is now a new
peak in the number of members who were not shown with the verdict. That needs one number for each watched group, and no names.
