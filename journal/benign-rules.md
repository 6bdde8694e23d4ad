# A benign rule reads the messages

In a trial, 50 benign verdicts on one kind of crowd did nothing for the next 20, since a verdict is on people and each crowd has others. A rule vouches
for a link or a script in some rooms. It hides things from the people whose job is to see them, so every doubt must count against it.

## Keywords were not enough

The first rule was a pure function of a group's keywords and rooms. It stored nothing, and applied to old results too. Then we ran the detector on 15 accounts
that post a harmless text and abuse it.

| The crowd also posts | Its keywords show that |
|---|---|
| A new link, after a text of 36 words | In 2 runs of 5, since a result lists 20 keywords |
| A new link, from a third of its members | No |
| Another link in every message | No |
| The vouched link with one Cyrillic letter | No. It is shown as the link that it imitates. |

So anybody who knew of a rule could have hidden behind it. Now the keywords only choose the candidates, and the members' messages decide, as they are read for evidence.
One member's stray link cannot be enough, because every large crowd has one. A group escapes if three members, and a twentieth of them all, depart in the same way. Those
two numbers were chosen, and not fitted.

## The decision is kept

Messages expire before results do, and the queue cannot read 20,000 groups' messages. So each version is decided once, and the ids that were hidden are kept
in one ledger entry that expires with it. That entry is also the answer to "what did this rule hide". We considered keeping only the groups that escaped, which are fewer.
But then a cap or a failure would hide a group, where now it shows one. The price is that a rule does not apply to versions from before it.

A group that has escaped stays in view. Otherwise it could post its scam in one period, behave in the next, and leave the queue before anybody looked.

## Which words go with a link

A crowd seldom posts a bare link. If a rule for a link allowed any words, a new script would not escape it, and if it allowed none, it would hide nothing. So when a
rule is made, it takes in the words of the groups that were ruled benign with the same link or script. It never takes in a link.

## The trial again

We replayed 70 periods of synthetic chat. Each had two crowds of 20 to 120 strangers, who also chatted in other rooms and sometimes posted other links. One posted a link with
three of twelve words, and the other a raid's greeting with a different streamer's name each time. The first 50 of each kind were ruled benign.

| Rule | Hid, of the next 20 | Hid, of three crowds that abused it |
|---|---|---|
| `--link` and `--rooms` | 20 | 0 |
| `--like` the last raid | 20 | 0 |

In those three, a quarter of the members added one link, all added a link of their own, or a quarter added four words. The same author wrote the rule and the crowds, so this
shows that the parts work together, and not how often real crowds escape.

## Since then

Links no longer take a twentieth of the crowd, and the queue goes by [the group's record](rule-decisions-in-records.md).
