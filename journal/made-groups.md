# Groups that analysts make

In a week's trial, an analyst could find a crew that the detector had missed, and could then do nothing with it. A verdict needed a group, and only the detector made those.

## What a made group is

| Option | Against it |
|---|---|
| An entry in the log of decisions | The log's names never expire. A group that nobody rules on would hold its people for ever. |
| A row of the group records | A later version could take its id, and with it the verdict. |
| A whole case, kept at birth | It would hold messages beyond the retention for people whom nobody has ruled on, and would fix the allowlist of that moment. |
| **A result of one group, stored as a case without messages** | Chosen. Erasure, backup, restore and repair already cover cases, and a verdict on it is like one on a query's group. |

Only the last was built. The log needed no new kind of entry, and learns of the group with its first verdict.

## Saving those who were shown

We first meant to send a fingerprint of the preview, and refuse if it had changed. During a raid it changes with every window, so the analyst could never save.
The call now lists its members. The node gathers the source again, and checks that it still offers each of them. So latecomers are not added, and an erased or allowlisted person stops the call.
The preview gives the id, which makes a repeated call harmless.

## What it must not give away

An analyst may read a detected group's messages, but not just anybody's. Since anybody can be put in a made group, its messages are closed like a conversation. Three smaller leaks had to be closed too:

- Keywords taken from the members' messages would quote them. So they are only the search's terms, and links that at least three people posted.
- The filter by room would have told, a room at a time, where a person had spoken.
- A verdict's basis took words from messages.

## Near misses, surges and watches

A version does not name the people of a near miss, and we did not want it to, since most are innocent. They are found again by searching for its keywords. That is an estimate, which the preview lets the analyst correct.

A surge's id, members and times shift between quick results, so a webhook knows it by room and time. That also needs no names in the ledger. The price is that two raids on one room within a minute are told as one.
A lone account has no lasting room, so it is known by 24 bits of its name's hash.

A watch on an account could have pointed into the log's table of people. That would have put people there whom nobody has ruled on. So the watch holds up to 20 names itself, each with the time in which the person had it.
A line under a new name is missed if it is sealed before the alias arrives.

## Times

These are seconds through the Python client, from one run on three nodes that shared two cores, with 50,000 messages.

| From | People | Preview | Save | Verdict |
|---|---|---|---|---|
| Names | 50 | 0.2 | 0.2 | 0.2 |
| A search | 50 | 0.2, or 0.8 the first time | 0.2 | 0.2 |
| Names | 2,000 | 0.6 | 0.6 | 0.4 |
| A search with 15,000 matches | 5,000 | 2.8 | 2.7 | 0.8 |

A search adds up at most 2,000 people, so beyond that its matches are read a page at a time.

## Wrong guesses

- A made result has no relays of its own, so its evidence first said that they were not known. It now takes their names from the cluster.
- In the console, the ticks that leave people out were lost when the analyst looked at one of them and went back.
- Our first test crew had four members and one person who warned of it. The detector reported all five, so the crew had to shrink to three.
