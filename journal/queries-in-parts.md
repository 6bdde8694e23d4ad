# Queries in parts

A seat loaded its whole range. One lane's day is 11 million messages, which took 158 s and 7.6 GiB, or 66 s and 4.3 GiB for one room. A node of 2 GiB refused anything over 2.3 hours.

## Counting a stretch at a time

Neighbouring ranges already agree on every message, so a stretch is counted as a range. Three things had to come from the whole range:

- **Aliases.** A person's name depends on the range's end, and a chain may begin before a stretch's own look-back. Every stretch goes by the whole range's table of names.
- **Clocks.** A stretch that measured a clock would disagree with the one before it. The stretches that the lead has not reviewed are measured first.
- **Contested names.** Whether one person passed through a name goes by all that it said. Only those names are read first.

Cuts could follow each node's memory, but input outside the contract would then count differently on different nodes. They follow the cluster's stored records.

The seat's own process unpacks each object. Mapped files, as in a refresh, need a task and a file for each window, and capped a query at a quarter of the open files.

## Slow campaigns

Quarter hours are searched one by one, as before. The search in wide bins was the hard part, since it needs its messages at once.

| Option | Outcome |
|---|---|
| Columns on disk | By reasoning: its index alone is 1.2 GB for a day, and it doubles the time. |
| Wide bins over blocks that fit | By reasoning: a block is two hours of a lane, which is too short for a post an hour. |
| A sample of messages | By reasoning: it thins campaigns, and makes regulars look like visitors. |
| **All messages of some people** | Built. What the judge sees of a member is true. |

Each part leaves 8 bytes for each rare word and each line: who said it, and where. People are ranked by their most suspect word. The workload has days of chat with nine kinds of slow campaign and innocent
look-alikes, all model-labelled. Each cell is the slow campaigns' mean F1, the false groups, and the innocent people in them. The rules were tuned on the first town and the third village.

| Whose messages | Town, 4.0 million messages, a quarter searched | Village, 400,000, an eighth searched |
|---|---|---|
| Everybody's, as before | 0.628; 8; 177 | 0.857; 2; 21 |
| Those who repeat a suspect word or bring it as strangers | 0.643; 3; 257 | 0.841; 1; 13 |
| Everybody who said such a word | 0.640; 1; 25 | 0.618; 1; 9 |
| **The first, and then the others at half the rank** | 0.643; 1; 25 | 0.839; 1; 13 |

I had not expected the second row's innocents. A meme's keenest followers were chosen and those who passed it on once were not, so it looked like their own. The third row spends the room on talkative people
who named a product once.

| Not tuned on | Before | Now |
|---|---|---|
| Second town | 0.604; 12; 59 | 0.583; 3; 29 |
| Third town | 0.617; 10; 65 | 0.699; 2; 31 |
| First village, an eighth searched | 0.850; 2; 25 | 0.865; 1; 17 |

Bystanders inside true groups were 0, 4 and 2 in the towns, both before and now. The second town's loss is in crews that return under new names, which were grouped differently. The first town with a thirteenth searched gave
0.654; 1; 25. A range of up to a million messages is still searched whole, and the first village then scored exactly as before.

Rates need everybody's uses of keywords that are known only at the end, so the range is read a third time. A table of every word's uses would spare that, but it grows with the range.

## One room

I expected reading to be the cost. It is 2 ms a window. But each part's search for shared moments takes 0.2 s however few its messages, which is 20 s for a day. I found no cheap test that rules such a group out:
five members who share five moments do not stand out in pairs. So a large range's query of some rooms leaves that search out of its parts.

Conversations had never met a day of talk. In a large room, the Gram matrix of their words reached 79 million entries, and the candidates then held 20 million tokens. In a long range each user now proposes
their 64 most surprising words, and beyond 100,000 messages is judged by 100 of their own.

## Progress, and asking again

Progress could be polled, but behind a balancer the poll reaches another node, and the silent connection is cut. So it comes in the answer itself, to callers who ask.

Evidence and verdicts repeat the query, and used to read the range to see whether it had changed. A long answer is now kept under a hash of the seals and open records that it read.

## Result

These are from `python -m benchmarks.long_query`: one lane's day of 11,181,014 messages with 20 copies each, on one core, with 2 GiB for each process. This is one run with the core to itself, on a machine
whose other cores were busy. With about two thirds of the core, the first row took 8.6 s and the last 224 s.

| Query | Messages | Seconds | Goal | Node and children, MiB |
|---|---|---|---|---|
| A usual room | 64,531 | 5.8, of which 2.5 for reading | 5 | 366 |
| The same again | | 0.1 | | |
| The largest room | 1,003,425 | 42 | 5 | 1,420 |
| All rooms | 11,181,014 | 115 | 90 | 1,379 |

Both goals are missed. All rooms gave the sum of the published counts, all twelve planted groups at F1 1.00, two of them slow, and no other group. Of its time, 33 s went to reading and counting
three times, 5 s to the notes, and 74 s to the detector, whose 96 parts each cost what a refresh does. Reading only the chosen people the second time would save at most 11 s, and is not built.
