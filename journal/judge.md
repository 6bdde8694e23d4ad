# A fitted judge in place of the rules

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

We took 0.6. The smaller real flood, ten accounts with one word, gets about 0.7.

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

## Not solved

Staged dialogues reach only 0.74, since the askers share no word with the sellers. Members who say one word of a large pool, a few times,
come out as a group for each word.
