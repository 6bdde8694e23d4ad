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

## What is left

Where every raider pads or varies the text, posts once and chats too, there is no core, and a reporter does just what a raider does. Fewer than
five raiders who add words to a text that the rest send bare are taken for quoters. So is a later wave that does so once each, in the same rooms.
