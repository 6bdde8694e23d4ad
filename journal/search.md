# Exact search without pooling messages

Searches now read [a row index](row-index.md), and no longer measure clocks. This is the design that it replaced, whose rules for counting still hold.

A scam link that nine accounts had posted was in no group, so nobody could find it. [Segments](segments.md) already said which windows have a term. But they lead to saved
records, and a total must count messages, as the listing does: once each, at their time, and under their person.

## Count only the keys that match

Copies share an id and a room. So counting just the records under the matches' keys gives what counting everything would, and the search can call the same `counted` as a refresh.
It must also read the records under those keys that do not match, since a relay may cut `scamper` to `scam`. Those may be anywhere within a horizon, so each hit at first cost 12 more windows, at about 1.5 ms each.
That was most of a rare word's time.

So segments now index keys too. That takes an hour's segment from 0.25 to 1.33 MB, which is 2.4 bytes on top of a message's 32, and indexing from 10.3 to 13.1 ms a window.
It halved a rare word's time, from 0.24 to 0.12 s. But we built it for the cut copies below.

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

## A cut copy under another name

Comparing matches misses a copy that does not match. If one relay cuts `scamper` to `scam` and also uses an old name, a search for `scam` found a message that the listing does not have.

| Option | Verdict |
|---|---|
| Every lane reads the windows around every lane's hits | Not built. A thousand hits in a month would have each node read 13,000 windows. |
| Resolve the hits' names first, and ask only the lanes of their other names | Not built. It takes a round for each rename, and one node can do it for only a few thousand names. |
| Look only for matches at the end of a text | Not built. It would be a second copy of the rules, and a cut copy also has a vote on the time. |
| **Every lane looks all the matches' keys up in its segments** | Chosen. It costs one round, and knows nothing of names or texts. |

Every lane is sent every key, so this stops at 262,144 matches, or 2 MB. Beyond that, lanes compare only matches, and the answer says `copies_capped`.
To lift the cap, refreshes would have to store the keys that they find under two names.

## Clocks that no refresh has measured

A listing measures them from all of the range's records. A search used to wait up to 3 s for a refresh, which is no help for the 15 minutes between two.
Measuring within each lane would miss a wrong clock that also keeps old names, and would be a third copy of that code. So a search runs a query of no rooms, which measures everything and analyses nothing.

Nearly every search reaches into unmeasured time, so it searches first. Lanes say how late their last record is that a clock could change: one whose relays disagree, that shares its key, or whose name has an alias.
Only unmeasured times up to about there are measured, and the search is repeated only if that changes the table.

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

Together they took a common word from 8.4 s to 5.8 s, and the commonest from 28 s to 14 s. The aim was 5 s.

Seeking cut copies made a third pass over a common word's windows, and took its CPU time to 8.0 s. So the scan now leaves an extract of each window in a memory file, with the matching records and the other rows' keys.
Later passes read a window again only if they want one of those keys. That took it to 5.3 s, and the busiest person from 3.3 to 2.4 s.

The commonest word gains nothing, since its 820 MB of records do not fit there. Sifting and fetching alone take 3 s of it. Counting plain rows straight from the columns might just reach 5 s, but would be a second copy of the rules.

## Giving way to a refresh

Once a search measured clocks itself, we deleted its wait for a refresh that is due. Ten searches at once then took the lag from 1.54 to 3.07 s, probably because planning seeks the newest windows' twins at full priority.
With that wait back, now for every range, they take it from 1.46 to 1.66 s. The aim was a tenth more. A step that is under way still runs to its end. We did not lower its priority further, for fear of starving searches on a busy node.
