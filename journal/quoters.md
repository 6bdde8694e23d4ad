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

The last was the best of 18 settings, so we tried it again on 200 new scenes (seeds from 700,000), which have 35 innocent groups and 2,032 others.

| Dropped | Innocent groups | Others |
|---|---|---|
| Under a probability of 0.8 | 8 | 45 |
| A slice of a crowd | 5 | 25 |
| The same, only under 0.9 | 5 | 1 |
| Under 0.9, and inside any rejected candidate | 15 | 24 |

So the gain holds, but it is a seventh of the innocent groups. It is [built now](#more-signs).

Those scenes have 254 bystanders, and 232 of them are in two. In both, a campaign of over 300 accounts posts unrelated lines. Many small groups come of
that, mostly with one bystander each, and one large group has 155. We tried leaving out of a flood of at most 12 whoever is in no other group, if three fifths
of its members are in one. That removed 19 bystanders and 19 true members, so it was not kept.

## Raiders who add words

The first rule took raiders for quoters if they added words and were few, came later or chatted. `detector/raid_sides.py` asks what such people did together.
It uses the sums that were there, so it adds no round. We thought of telling padding from an answer by everyday words, but that fails in other languages.
We also thought of keeping all who add words if some came before the first bare post, but so do reporters of a raid that began in the period before.

| Scenes | 0.5.0 | The first rule | Now |
|---|---|---|---|
| 40 periods over #ubuntu with 684 reporters: those in a group; raids that are not whole | | 0; 0 | 0; 0 |
| The same, where every raider pads | | 10; 6 | 3; 0 |
| The same, where half do | | 10; 9 | 10; 5 |
| 20 new periods with 309 reporters | 1; 4 | | 0; 0 |
| The same, where every raider pads | 20; 4 | | 0; 0 |
| The same, where half do | 19; 4 | | 1; 1 |
| The second generator of periods, 9 new runs: F1; innocent groups; bystanders | 0.9971; 0; 0 | | 0.9971; 0; 0 |
| The second generator of days, 9 new runs | 0.9994; 2; 0 | | 0.9994; 2; 0 |
| The first 70 of the new scenes of `training` | | 0.918; 14; 241 | 0.918; 14; 241 |

The first three rows are from before two small changes to the new rules.

## More signs

### Padding

We drew unrelated real lines of up to ten words as answers, which is the worst case, since true answers have a subject in common. Five such lines shared no word in 37% to 53% of draws, in English and Russian.
So that alone shows little. Five of one length with no shared word came in under 4% of draws, and eight phrases with none in under 3%. The rule for regulars asks for at least that.

A post that holds all of one raider's padded post was pasted. The first form of that rule cost 32 campaigns some or all of their members in 400 scenes of `training`, because a script's shortest version is in many others.
It now needs a common text, padding that few have, and three padded originals. It rides on a sum that was there, and sends a second key for each word of a candidate.

Each row is 40 scenes with about 690 reporters, which we used in development. A cell has the reporters in a group, and the raiders who were lost. These runs came before the rules for a second script and for early warners.

| Scenes | Before | After |
|---|---|---|
| Periods over #ubuntu, where every raider pads | 0; 0 | 0; 0 |
| The same, where half do | 1; 25 | 0; 0 |
| Queries over Gitter, where every raider pads | 344; 0 | 0; 0 |
| The same, where half do | 76; 42 | 2; 0 |
| Long results over Gitter, where every raider pads | 2; 6 | 2; 6 |
| The same, where half do | 24; 23 | 4; 22 |

With those two rules we tried periods over Gitter, where most reporters say nothing else. Of 686, 16 were in a group beside a bare raid, and 62 beside a half padded one.
Eight of the 16 were new, and came from the rule for a second script. Asking it for one exact text left five of them.

### Bystanders and crowds

We tried these rules on the saved groups of the 400 scenes, which had 281 bystanders. All are for a member with one act.

| Left out | Bystanders | True members |
|---|---|---|
| Has no other copied line, where members have some | 58 | 1,386 |
| Has fewer of those than chance allows | 21 | 462 |
| Chats there, where nearly all members repeat | 2 | 110 |
| Keeps to one room, where most members are in four | 152 | 55 |
| The same, only where members have other copied lines | 148 | 11 |

The last was built, but before the judge and only for scripts, where it removes fewer. The rule for a slice of a crowd took innocent groups from 56 to 48 in 390 of the scenes.

| The 400 scenes | F1 | Innocent groups | Fragments | Bystanders |
|---|---|---|---|---|
| With only the rule for slices | 0.907 | 49 | 265 | 280 |
| With every rule | 0.907 | 49 | 241 | 194 |

Four campaigns lost 0.02 to 0.03 of F1. The whole gain in bystanders is in two scenes. [The manual](../docs/internals/method.md#accuracy) has new runs of the second generator beside 0.5.0.
Neither release has a bystander there, so those cannot show a gain. A run of `training.validate` did not finish.

## What is left

Regulars' accounts that add a line of ordinary chat have every sign of a quoter, and are left out. Somebody who says nothing else, or quotes a padded raid without its padding, may be a member.
Long results still lose some raiders who pad.
