# Exact search without pooling messages

A scam link that nine accounts had posted was in no group, so nobody could find it. [Segments](segments.md) already said which windows have a term. But they lead to saved
records, and a total must count messages, as the listing does: once each, at their time, and under their person.

## Count only the keys that match

Copies share an id and a room. So counting just the records under the matches' keys gives what counting everything would, and the search can call the same `counted` as a refresh.
It must also read the records under those keys that do not match, since a relay may cut `scamper` to `scam`. Those may be anywhere within a horizon, so each hit costs 12 more windows, at about 1.5 ms each.
That is most of a rare word's time.

Putting the keys in the segments would spare those reads. We estimate 2.3 bytes more for each message, on top of 32, to halve a time that is already under half a second. We did not build it.

## One message under two names

Two relays may know a person by two names, which lie in two lanes. No lane can tell that alone.

| Option | Verdict |
|---|---|
| Run the search as a query's team, which moves renamed people's records to their first name's seat | Not built. Every search would take a seat on every node, and a query of one room's day takes 5.8 s. |
| Send the asking node every match under an aliased name | Not built. With 9,200 renames a day among a lane's 5,000 users, that is most matches. |
| Each lane follows its own chains of renames | Not built. Every lane would call every other. |
| **Compare an 8-byte hash of each match, and recount the keys that two names share** | Chosen. It needs no chain, is skipped if no match has an alias, and is spread over nodes by a million keys. |

A lane cannot name people either. It counts by a name and a spell between that name's aliases, and the asking node resolves the page and the 500 busiest.

We first found a person's names with the look-ups' resolver, which reads all retained aliases. A range reads fewer, so it may call the person by a later name, and a search for that name lost messages.
Two seeds of the property test had passed. A sweep over every person found 13 wrong answers in 473, and none in 501 once the range's own resolver was used.

Two differences remain. A copy that is both cut so that it matches differently, and saved under a name in another lane, is not joined: finding it would have every lane read around every hit. And the listing measures
the clocks of records that no refresh has seen, which takes all of those records. A search only waits up to 3 s for a refresh that is due.

## Speed

Reading and checking a full window takes 0.5 ms, and decoding its 200,000 pieces 1.4 ms. So a day's 576 windows cannot be scanned in much under a second in this format. The machine was shared, and equal runs differed by up to half.

| Change | Gain |
|---|---|
| Sift the dictionary for one word in C, with two bytes for each piece | At first next to none. Any two lone letters, such as `i a`, sent 3% of the texts to be read whole. |
| The same, once it asks for the three letters that a spaced-out word needs | From about 5.0 ms a window to 2.7 |
| Sort the wanted keys once for each step, and not for each window | A tenth of a common word's profile |
| Pass objects to the child in a new memory file, and not through its socket | Worse: the node's system time went from 0.3 s to 1.0 s. Dropped. |
| The same with a file that is used again | 8.0 s against 8.3 s, which is within the noise. Dropped. |
| Widen a conversation by the room's pace, and not in fixed steps | From 0.9 s to 0.6 s in a quiet room |

Together they took a common word from 8.4 s to 5.8 s, and the commonest from 28 s to 14 s. The aim was 5 s. Each window with a hit is still fetched twice, and every match is made into a record before it is counted.
The first is about 2 ms of a window's 10. Counting plain rows straight from the columns would mend the second, but would be a second copy of the rules.
