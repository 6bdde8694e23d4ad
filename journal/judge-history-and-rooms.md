# Teaching the judge real floods and busy rooms

`judge.md` tells how the judge began. This entry is about its second fit.

## The problem

The judge had learnt its own generator. On campaigns from other generators its F1 was about 0.8. It gave a real botnet flood 0.31,
and reported 19 groups in real stream chat, all of which look innocent (model-labelled). Of 38 campaigns lost in one set, the judge
rejected 20, confirming covered only part of 8, and a worse version won in 5. Four tests had been loosened to let this pass, and
every test ran on one seed. On ten seeds, 55 of 933 runs of the restored tests failed.

Patches for single kinds had not carried over to new seeds. So we asked what separates the two sides in general, and looked for
what the scenes taught by accident.

## What the scenes taught by accident

| In the old scenes | So the judge believed | Now |
|---|---|---|
| Talk was drawn from the background's own words. | A string that appears nowhere else is a spammer's padding. It gave 2.3 nats against people who replied to a lure. | People misspell, in up to 12% of words. |
| A room's crowd never left its room. | 1.1 rooms for each member is roaming. It gave 1.2 nats against a match's fans. | Up to 12% of a crowd's messages stray. |
| Accounts either said nothing else, or chatted all along. | A line or two before a flood makes regulars. | Accounts warm up, and are banned at different times. |
| Streams were a few rooms among many. | Saying nothing else is damning anywhere. | One scene in six is a single busy room, with viewers who name, answer, greet, sing, plead and quote. |
| No range was shorter than a period. | Nothing that we could isolate. | Some scenes last 30 to 120 s. |

## New features

Thirteen came, and `silent` went, since `small_talk` says the same and the trees had stopped using it.

- **The members' history.** Whether they spoke before their first act and after their last, how many ordinary lines they sent, and
  whether their other lines look scripted too. A seat has all of a user's messages, so these are local counts.
- **The room.** How many messages its other speakers send each, and whether the members are more silent than that explains. This
  needs each room's speakers, one more column in a sum that the index already made. With a prior of 3 speakers, the small room of a
  real flood passed for a stream, and the flood got 0.70. With 30 it got 0.8, and with the final scenes 0.91.
- **The text.** Whether members send each other's texts or their own again, and whether a text quotes, reports an event, sells or
  is disguised. The lists for events and selling are English, and their weight is our own guess, since the scenes decide how often
  each side uses them.
- **The busiest member.** `unevenness` now leaves that member out, because bots had copied a service bot's line and so were
  rejected. That at once let a lone spammer and eight bystanders through in the Gitter history, so `loudest` gives the member's share.

Whether others react to the members is still not a feature: it would need every bystander's messages by room and time, or nicks matched
to accounts.

## What it gained

Each cell is mean member F1, then innocent groups a run, at a threshold of 0.7. "Plain English" is a scratch generator of 8
campaigns and 6 crowds over real chat and a made-up stream, written apart from `training/` but by the same hand. We looked at all
three sets while working, so these figures are kind. `docs/internals/method.md` has those from other seeds.

| Judge | New scenes, F1 | Innocent | Plain English, F1 | Innocent |
|---|---|---|---|---|
| The old weights | 0.890 | 0.87 | 0.859 | 0.40 |
| New scenes and features | 0.902 | 0.09 | 0.960 | 0.00 |
| With misspelling and strays, twice the scenes, and the choice below | 0.907 | 0.14 | 0.976 | 0.00 |
| With `loudest`, pasted code and lone spammers | 0.910 | 0.14 | 0.991 | 0.00 |

The scenes grew harder from the third row on, so that column does not compare like with like. We did not measure scenes and
features apart. With a perfect judge the first scenes reach 0.93: most of what is left never becomes a candidate.

Stronger regularisation alone made the fit worse (log loss 0.035 against 0.032). With 900 trees it was best (0.030), and depth 5 or 6
gained nothing. We took 800.

## The threshold

A fifth of the kinds was left out at a time, and the innocent groups of all left-out crowds were added up.

| Threshold | F1, unseen | Innocent, unseen | F1, seen | Innocent, seen |
|---|---|---|---|---|
| 0.5 | 0.869 | 1.48 | 0.920 | 0.29 |
| 0.6 | 0.860 | 1.29 | 0.915 | 0.20 |
| 0.7 | 0.849 | 1.11 | 0.907 | 0.14 |
| 0.8 | 0.833 | 0.93 | 0.895 | 0.08 |
| 0.9 | 0.802 | 0.66 | 0.877 | 0.04 |

It stays at 0.7. Going to 0.8 removes only a sixth of the unseen crowds, which the judge is sure of or not at all, and it loses floods
after small talk and names dropped once, which both get about 0.8.

## The choice among candidates

We expected much from it, and were wrong: a wrong choice cost 0.007 of F1, against 0.020 for the judge, 0.022 for partial cover and
0.036 for no candidate at all. Each change was tried alone on 800 scenes.

| Change | F1 | Fragments a run | Kept |
|---|---|---|---|
| None of those below | 0.9007 | 0.56 | |
| Without joining the lines of a playbook | 0.8997 | 0.71 | Joined |
| Prefer the version that leaves out fewer who act | 0.9021 | 0.55 | Yes |
| Prefer more members | 0.9006 | 0.56 | No |
| Count doubt to the power 4, not 6 | 0.9009 | 0.56 | Yes |
| Without counting the acts that candidates share | 0.9006 | 0.56 | Not counted |

Preferring cover added seven bystanders to a group that hid in the news, so it counts only until the outsiders equal the members.
Roles are now joined by rooms *and* times, less what the same routes share seven bins apart. That took dialogues from 0.69 to 0.79.

A group that always goes in the same order lost to its first ten members, who shared their seconds better. A whole now gives way to
such a part only if its words are also less alike.

## Groups with no keywords

On half of ten seeds a bystander joined nine members, and talkative members were left out. A moment of 3 s spills into a tick with too
few members to count, so true members seemed to miss a quarter of the moments, and missing them was cheap for anyone. Taking the
neighbouring ticks left one bystander in ten seeds, and lost no talkative member. Asking 1.5 nats more removed that bystander, but
lost a third more members of groups that skip moments, so we did not.

## Not solved

No real stream chat was at hand, so the busy rooms are our guess at one. Eleven runs of the five-seed tests still fail, and
`tests/detector/conftest.py` lists them: they failed before too, at the detection floor.
