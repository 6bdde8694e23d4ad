# From a component to its members

Figures are mean member F1 on development seeds; `detection-screen.md` names the workloads.

## The problem

At 2,000,000 users the prototype's subspace held 24 of 28 groups and its confirm step kept 16. It scored single cells, so a
talkative user whose room's jargon held one campaign word passed as a member. It also asked for three bins, which no
flood has.

## A mixture over messages

We model whole messages. Members send campaign messages on top of their ordinary talk, each with each own word at its own
rate. One message is one piece of evidence, however many words it has, and a flood is just many acts in one bin.
Members are counted by sample (150 to 300), so a crowd of 60,000 costs the root no more than a group of 300.

| Step | Result |
|---|---|
| First version (6b5f1c9), seeds by user score | Rooms at 3,000: plain 0.944. At 2,000,000: 22 of 28, 2 false. Components blended groups, and the rounds kept the blend. |
| Seeds limited to those who said the component's strongest keyword | Plain 0.998 (5 seeds) |
| Acts need two own words; a word counts as common where it is room talk; leads; chance grows with length | 28 of 28 at 2,000,000, none false |

Leads are screened words that many members say outside their acts and few others say at all. Without them, a group that
pastes a new text in each wave settled as separate floods: 108 of 120 groups, with 3 false. With them, and the rest of that step, 120.

## What drifts

On real chat, 17 of 48 candidates converged on "long messages": some 1,400 members whose own words were "the", "to" and
"and". A long message holds any word more often, so the null has to grow with length. With that fixed they converged on
one stop word in one bin instead, and matching it cost 12 of 22 s at 100,000 users. Dropping a candidate whose words add
under 3 nats to an act cut the step to 0.8 s.

A candidate can also talk itself into a rhythm. Seven members of a steady group coincided a little, the signature took
their times, and the other 13 were shut out. Times now bind only above 20 nats.

The first loop went on while a pass confirmed anything, and on six hours of chat it was still running after ten minutes.
Only groups that are new count now.

## Two groups in one

Groups with half their members in common, or the same words and some turns, merged. We tried:

| Remedy | Outcome |
|---|---|
| A higher cut on seed scores | No help for shared members: the highest scores are those in both groups. |
| Dropping words that only part of the members say | Helps only while one side is the larger. Kept. |
| Power iteration across rounds | Not built: it needs more rounds. |
| Two bit masks for each sampled member, parted at the root by their first principal axis | Zoo in real chat 0.915 to 0.940; 116 of 120 groups to 120. Kept. |
| The same by bins, where it had been by waves | 0.972 to 0.997, but it cut loosely timed groups in two (0.86 for one of 50). |
| That, tested against members missing bins by chance | Rooms back to 0.998. Kept. |

A test then showed bots that always go in the same order being parted into early and late halves. Sides that lie in the
same waves now stay together. A merged candidate always outscores its parts, so it is ranked after them.
`detection-ranges.md` continues with groups whose turns are neighbours.

## Groups with no keyword

We first judged these undetectable at 10,000 users, from a rough count. Scaling each user to unit length changes that:
the noise edge is the root of users over ticks, and 20 members with 14 moments sit just at it. Seeds come from the Gram
matrix between 2 s ticks, centred within each bin, with near bins left out. The usual confirm step then runs with each
message's tick as its only word. It costs one sum when nothing stands out. Our generator's hard F1 went from 0.874 to 0.975.

## The drill-down

Inside a room the screen would discard exactly what is asked for, so the drill-down keeps every word that a user says
more than their share, and matches users on all that they say. Seeds without the keyword limit were worse (0.70 against
1.0 for 20 groups among 400 users). Letting conversations overrule campaigns was no better than running campaigns first,
and needed more code. It fails when members say about ten words each from a vocabulary of 60 (F1 0.2 to 0.5).

## Conversations in random talk

With the room queries' lower floor, 100 and 400 users who each said five lines of random words gave 6 and 13
conversations, at scores of 6 to 14. The score charges 3 nats a word, for at most 20 words, but these candidates had chosen
7 to 23 words from hundreds. At 6 nats for every word none is left, and planted circles, which score over 300, are kept.
The cost was set on these scenes only. What it loses of faint conversations in real chat has not been measured.
