# A fitted judge in place of the rules

`judge-history-and-rooms.md` tells of its second fit, with today's features and threshold.

## The problem

Tucker3 proposed nearly every campaign, and 38 hand-set thresholds then threw away whatever was not textbook lockstep.
On campaigns of new kinds over real chat, mean member F1 was 0.47. With the rules switched off it was 0.86, with 103
innocent groups a run. `detection-verdicts.md` has the rules' story.

## What it is fitted on

There is no labelled chat, so `training/` draws it. A campaign is a random wording (16 kinds), timing (5), place (6) and
kind of account (4). A draw that a moderator could not tell from a crowd is drawn again: regulars who say one thing once
in their own rooms are news, whoever sent them. Crowds come in 22 kinds, each with wide random settings. Words come from the
background itself, so no wording can be learnt. Examples are the detector's own candidates, labelled by their members.

## The models

Test scenes have other seeds, and about ten campaigns and ten crowds each. "Unseen" leaves one kind out of the fit at a
time: F1 is that kind's, and innocent groups add up over all kinds of crowd, as if every one were new at once. The fit had
900 scenes.

| Judge | F1 | Innocent groups a run | F1, unseen | Innocent, unseen |
|---|---|---|---|---|
| The rules at 31b22f7, with that detector, on 60 of the scenes | 0.692 | 0.88 | | |
| Boosted trees, on the same 60 | 0.916 | 0.13 | | |
| Boosted trees, 200 scenes | 0.926 | 0.18 | 0.902 | 1.91 |
| Logistic regression on the features' ranks | 0.892 | 0.64 | 0.847 | 1.77 |

Trees won because the features matter in combination: one room is innocent for regulars and damning for accounts that say
nothing else. Most features may move the odds one way only, which keeps the reasons true. The file is 74 kB and needs only numpy.
Candidates given 0.17, 0.39, 0.61 and 0.82 were campaigns 0.18, 0.37, 0.63 and 0.93 of the time.

| Threshold | F1 | Innocent groups a run |
|---|---|---|
| 0.5 | 0.930 | 0.28 |
| 0.6 | 0.926 | 0.18 |
| 0.7 | 0.920 | 0.13 |
| 0.8 | 0.909 | 0.06 |

We took 0.6 at first, since the smaller real flood, ten accounts with one word, got about 0.7. See "New crowds" below.

**New campaigns cost little, and new crowds cost much.** Left out, live streams gave 134 groups in the 200 scenes, notices 76,
news 65, another language 30 and bridges 27. The judge is only as good as its list of crowds. Real chat showed this twice. In
parts of 500 messages, newcomers who said "hello" were a group, so 700 small scenes and such a crowd joined the fit. And a
notice that named its sender got 0.5 when its shape was rare, so each short campaign is added again as a notice.

Whether anyone answers the members is not a feature: accounts often differ from the nicks that people type. Nor is an
account's age, which one range does not show.

## Confirm lost as much as the rules

With a perfect judge, the first version reached only 0.83 on the second generator.

| Loss | Remedy |
|---|---|
| One act made a member only in a flood | Follow both readings, and let the judge choose. Switching between them each round lost groups whose one word others say too. |
| One campaign came out for each stretch of time | Times bind only when the same people return in several waves. |
| Roles and slogans came out apart | Also follow everyone who says the script's name or link. Join groups by a name, a site or a set of small rooms. |
| The joining then merged a botnet with everything | Its 4,000 uses of "at" made the word look exclusive. Stray uses are now held against the lesser group. |
| Two campaigns drifted into one, through three words that ordinary talk lacked | An act needs a share of the typical act's odds. A whole that only adds people without the name gives way: 0.94 to 0.99 on the second generator. |
| Looser leads merged groups that share members | A lead that others say too needs two thirds of the members. |
| A name in ever new sentences, from throwaway accounts, was never screened | Visitors' words. |
| Small scattered groups were cut into four cells of time | One cell: 0.934 to 0.945 with a perfect judge. Slow campaigns of 20 then missed in 3 runs of 7, and in 2 with four repeats counted there; eight did no better. |

Several hundred candidates cost about 1 ms each a round to learn, too much for the root. Each round is now one trip of four hops in
which the seats of the trunk share them, and timing candidates ride along. At 2,000,000 users, 27 candidates of passing mentions held 94% of all
members, so those are dropped after one round.

## New crowds

We guessed that a plainer model would accuse fewer unknown crowds. It did not: at equal F1 every model is about the same, and the
threshold is the lever. Here a quarter of the kinds is left out at a time. Each cell is unseen F1 and innocent groups a run.

| Model, on about 1,000 scenes | At 0.6 | At 0.75 | At 0.85 |
|---|---|---|---|
| 300 trees of depth 4 | 0.903, 1.20 | 0.888, 0.68 | 0.861, 0.52 |
| Depth 2 | 0.898, 1.05 | 0.876, 0.64 | 0.850, 0.45 |
| Depth 3, an eighth of the features at each test | 0.886, 1.27 | 0.859, 0.56 | 0.832, 0.39 |
| Six more features that may count one way only | 0.897, 1.06 | 0.878, 0.59 | 0.852, 0.41 |
| Seven two-way features dropped | 0.895, 1.11 | 0.879, 0.64 | 0.857, 0.42 |

What held the threshold down was the small real flood. With 500 trees on smaller leaves, and more small floods in the scenes, it
gets 0.87. Two crowds that borrow any campaign's wording joined the scenes, as did streams that share their jokes. At 0.7, one kind
left out at a time gives F1 0.903 and 1.17 innocent groups, against 0.902 and 1.91; seen kinds give 0.931 and 0.10. We stopped at 0.7
because a name dropped once by each of many new accounts gets 0.72. The price was three runs in the floor's table, and one group in
the Gitter history. Of the 1.17, streams give 0.34, and notices, bridges and other languages 0.52: a fit without those cannot learn
the one feature that gives each away.

A flood whose accounts first said three ordinary lines in the room got 0.45. More such scenes did not move it, since songs and pasted
jokes fill the same place. Adding every even flood again with small talk, at ten times the weight, gives 0.9.

## Slow campaigns

We blamed the single cell for the missed slow campaigns, but halving the floors found no more. Their keywords failed the test of
company: over six hours each member has dozens of habits, which swamp what the members share. A long range now asks no more of a lone
keyword than of one in company, and the preset's F1 went from 0.80 to 0.996. The four repeats count only in long ranges too. In a
quarter hour they took confirm from 248 to 691 MB at 400 seats.

Seven moments of 20 members were missed because six sets of noise ranked above them. Twenty sets find 9 runs of 10, against 7.

## Small talk

On room-shaped chat of 2,000,000 users, 4,197 of 4,272 candidates were rooms' topics, and confirm took 375 s on one core. A cap on
seeds would let one campaign push out another, so each is judged by its own first tally: regulars, in one room each, with few
words in common, which others say too, and in no sharp waves. With that and the two repeats, 416 candidates are left, confirm takes 38 s, and
F1 is 0.997. Of about 1,000 campaigns in other scenes the rule lost one, whose members roamed, so roamers are now exempt. Going by the best
word alone lost a slow campaign with a pool of six words.

## Not solved

Staged dialogues reach only 0.73, since the askers share no word with the sellers. Members who say one word of a large pool, a few times,
come out as a group for each word, and each word is still a seed.
