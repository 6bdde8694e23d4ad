# People who quote a raid

## The problem

Whoever pastes a lure to report it has all of its words. Release 0.5.0 compared such people with the group as a whole, after it was judged, so the guard
failed once they were a tenth of it. We drew raids of 10 to 40 accounts with 1 to 50 reporters (`tests/support/reporters.py`) over real chat:
#ubuntu for periods, and the Gitter history for an hour's query and a day's long result.

## What we chose

`detector/quoters.py` finds a core by what its accounts did, and asks only that there be five of them. It runs before the judge. Clearing only
the accepted groups would have been cheaper, but in 14 of 80 periods the reporters had cost the raid some or all of its members. It takes two keyed sums and two small
ones, all of integers.

A summary does not show added words, so the long pass reads posts again, within a budget. We thought of a rule on the summaries alone, from a visit's mean length
and its sender's usual rooms. It could not tell a hijacked account from a reporter, and would have been a second rule.

## What failed

| Tried | Outcome |
|---|---|
| The first five to post are the core | Not built. Where bots trickle in, four of those five are reporters. |
| Whoever sends a copied text is in the core | Five raiders who drew one suffix by chance became the core, and the other 14 of 20 its quoters. |
| Words that the rest of the core never says are enough, also where its texts vary | Raids that dress as quotations lost members in 7 of 40 scenes, against 1. A second sign brought that back to 1. |
| Accounts that add words and say nothing else are a crew if they are half as many as the core | Most regulars of a quiet room say nothing else in a quarter hour. Reporters were members in 5 of 80 queries. |
| Such a crew must be silent and unprompted | Raids in which half pad their text lost members in 11 of 40 periods. Asking for strangers to the room in place of silence gave none. |

## Beside 0.5.0

| Scenes | 0.5.0 | Now |
|---|---|---|
| 40 new periods with 491 reporters: those in a group; raids that are not whole | 61; 5 | 0; 1 |
| The same as queries | 193; 0 | 0; 0 |
| The same as long results | 95; 3 | 1; 0 |
| The same periods, with raids that pad their text | 126; 3 | 1; 2 |
| The second generator of periods, 9 new runs: F1; innocent groups; bystanders | 1.0000; 0; 0 | 1.0000; 0; 0 |
| The second generator of days, 9 new runs | 0.9995; 1; 0 | 0.9994; 1; 1 |
| 200 scenes of `training`, used in development | 0.908; 35; 14 | 0.908; 37; 12 |
| 40 new scenes of `training.days` | 0.912; 16; 56 | 0.913; 16; 49 |

The second generator had no bystander to lose, and gained one, whose cause we did not trace. Of the 37 innocent groups, five are slices of one crowd of notices.
The last four rows were measured before [one small fix](bugs/own-link-made-a-raider-a-quoter.md). Neither judge was fitted again.

## Other bystanders

We tried three rules on the groups of those 200 scenes, which have 12 bystanders and 78,052 true members. Each costs far more than it gains, so none was kept.

| Left out | Bystanders | True members |
|---|---|---|
| Whoever first sent a text with no link, once, in a room where they chat | 1 | 26 |
| Whoever posted once or twice where they chat, if at most a tenth of the members do | 0 | 61 |
| Whoever posted once or twice, and says ten times as much else as the upper quartile | 1 | 28 |

## Innocent crowds

The same scenes have 37 innocent groups and 2,312 others. The 40 long scenes have 16 and 568. We tried these rules on the saved groups, without running the search again.

| Dropped | Innocent groups | Others |
|---|---|---|
| Under a probability of 0.8 | 13 | 36 |
| Under 0.9 | 28 | 88 |
| Under 0.8, in long results | 8 | 18 |
| A slice of a crowd: four fifths of its acts are in a candidate twice as large, whose probability is under 0.1 | 10 | 16 |
| The same, only if its own probability is under 0.9 | 9 | 1 |

The last is worth building. We did not ship it, since it is the best of 18 settings on the same scenes, and has not been tried on others.

## What is left

Where every raider pads or varies the text, posts once and chats too, there is no core, and a reporter does just what a raider does. Fewer than
five raiders who add words to a text that the rest send bare are taken for quoters. So is a later wave that does so once each, in the same rooms, and so are
talkative raiders who do so over many minutes. Release 0.5.0 kept all of those. The tables above are from before [the rule for such crews was widened](bugs/a-greeting-hid-raiders-who-pad.md).
