# Floods that are most of a range

## The problem

50,000 accounts each posted four of the same eight words, three times. At 40% of the range all were reported, and at 77% none was. In a range of two
minutes, up to 148 busy ordinary people were reported in their place.

The first reading was that a word bursts only at 1.25 times its bin's share of the messages, which a flood of over four fifths can never reach. That is true, but
it is a small part of the cause. We drew 360 scenes: twelve kinds of text, shares from 10% to 95%, ranges of 30, 120 and 900 s, floods that last an eighth of the
range or all of it, and one to three posts from each account, over 3,000 ordinary messages. Release 0.6.0 found 188 whole, by which we mean that 99% of the accounts were in some group. Many failed at 30%, and a flood that
lasts the whole range has no burst to show under any baseline. Every 30 s range inside a longer flood is of that kind.

A flood distorts every estimate at once. Its words are common, so repeating them is no habit. A candidate that has half of it finds the same words in the other half, and takes them
for ordinary talk. And a word's rate outside a candidate is the difference of two large numbers, of which one is from a sample of 100 members: at 95%, an error of 2% in that sample is 38% of the rest.

## The options

| Design | Found whole, of 360 | Scenes with innocent people |
|---|---|---|
| Release 0.6.0 | 188 | 2 |
| Measure bursts against the clock, or against the messages without the word | Not built. It cannot see a flood that lasts the whole range, and a busy hour would make every word burst. | |
| Give confirming the true flood as a first guess, which is the most that any better screen could do | 279 | 2 |
| **Find the flood's words, and search a range in which it is thinned to a tenth** | 320 | 0 |

The third row was a few lines in a test harness, and decided the matter. Even a perfect screen left a quarter of the scenes wrong, since confirming and the judge were
outside the sizes that they work at. Thinning puts every flood at a size where they do work, and needs no change in either. Of the 40 scenes that it left, 28 were floods of eight separate lines, which failed at 10% too
and are a different fault. In the others each account posts once in varied words, and the judge's doubt or a weak post leaves some out.

We also thought of settling the members from the vocabulary alone, or of convicting the accounts that were left out because sampled ones like them were convicted. Both would make somebody a
member for what others did. They are matched against the final signatures, and meet the rule for quoters, as everybody else does.

## Telling a flood from the language

At 95%, the flood is the usual talk by any count. What sets it apart is that two of its messages share far more words than two messages of a language: a half for four of eight words,
a sixth for five of thirty, and about 0.04 in English chat. Our steepest generated vocabulary reaches 0.11, so the bar is 0.14.

Pairs of words that occur together do not show it: at 95% the flood's words meet no more often than chance. Neither does growing a set from one word, for the reason above. A mixture of twelve multinomials does,
if one class starts as talk with many rare words. It is fitted on one seat, from the common words of 2,000 messages, which travel with the screen's other sums. So a range with no flood takes no further round trip.
A wrong script costs little, since it only proposes a candidate and thins the search.

A link in ordinary sentences is one word in eight, and the mixture does not separate it. Any link in a tenth of the messages is therefore a script by itself. A plain word in that place cannot be told from "the".

## What went wrong on the way

A flood of single posts from one pool came out as two overlapping halves, although the whole was a candidate at 0.95. Each half was seeded by one word, which all its acts therefore held,
and the whole was taken for a dilution of it. A whole whose acts hold as many of the same words is now no dilution.

At first the thinned search stood for the whole range. In 4 of 300 scenes of `training/`, a stream's emotes passed for scripts, and the lot left out members of unrelated crews that sat in that room. Eight crews were lost or cut.
Now only floods are taken from a thinned search, and everything else is found in a search that leaves nobody out by lot.

The lot cannot be the users' own draw. Confirming samples the lowest draws of a large candidate, and would have found all of the thinned flood among them.

A second language in some of the rooms also passed for a script, since the other talk lacks its small words. In ranges of 10 s and 300 messages, where everybody speaks once,
that made groups of 29 to 111 innocent people, which 0.6.0 did not. We saw it in made-up languages where six to twelve words are a third to a half of the text, and not in 14 scenes of real Russian, Portuguese and other rooms.

| A script is a language if its own words | Outcome |
|---|---|
| Grow in number with the other words, in the messages of its classes | The mixture leaves classes of a dozen messages, which show nothing. Innocent groups remained. |
| Grow with the length, in all messages that hold it | It mends every language scene. But it lost all 7 floods that draw three to seven words and add padding, and two of those ranges had innocent groups. |
| **Grow with the other words, in all messages that hold it** | It found 8 of 8 such floods, and no group in 32 language scenes. |

That growth shows only because real sentences vary widely in length. With sentences of about one length, 7 of 8 scenes still had an innocent group. So a script is also a language
if its messages often repeat one of its words and hold varying numbers of them. No such scene of 36 then had a group. The price is a flood that draws a varying number of words,
with repeats, and pads them. It gives the same counts as a language, and is searched as in 0.6.0.

## Other traffic

On five seeds each of six workloads from two other generators, and one of 100,000 users, the innocent groups, bystanders and F1 were those of release 0.6.0 in every run. Of 300 scenes of `training/`, 66 have a script and 6 are thinned.
With and without scripts, those 66 have 14 innocent groups and 74 bystanders, and the same F1.

With both corrections above, 338 of the 360 flood scenes were found whole, still with nobody else. Of the other 22, 16 have eight separate lines.

## The cost

A range with a thinned flood takes the round trips of one more index, screen and search for quoters, and one sum. In return Tucker3 and confirming see a tenth of the flood or less.
A range of which a quarter is one stream's emotes is searched twice.
