# The long detector

An account that drops a link once an hour looks innocent in every quarter hour. A prototype had shown that 16 keys for each user and hour are enough to find
such crews, but it ran in one process and judged by written rules. This entry records how it became a collective pass with a fitted judge.

Three sets of traffic appear below. *Ours* is 24 scenes of `training.days` that were not fitted on. *The second generator* is outside the repository.
*Further kinds* are 18 campaigns and 15 habits that we wrote into the second generator as a check. We looked at all three while developing. All labels are model-labelled.

## What is summed

**The unit is a visit, not a message.** The prototype kept a row for each message. One user's hour in one room needs no identity for messages, and is far smaller.
Medians became sums of logs or histograms. Parting crews became connected components, whose labels merge up the tree, and a table of how many members use each two keys.

**Only changes travel, by comparing.** We first meant to add the new hour's counts and subtract the expired hour's. But a key's users do not add up over hours, and a new
hour can turn a stranger into a regular. So each seat counts its part afresh, and sends how it differs from what it kept. Late records and erasures need no code of their own.
With two hours of 48 changed and one user in 100 erased, signed differences cost 32% of the bytes of a first pass. Sending losses apart from gains brought that under 20%.

## Accuracy, step by step

| Each step adds to the last | Ours: F1 | Further kinds: F1; innocent groups a day | Second generator: F1; innocent groups |
|---|---|---|---|
| A judge fitted on 12 scenes | | | 0.91; 1 in 9 days |
| 120 scenes, and names kept as keys even when a raid makes them common | 0.87 | | 1.00; 3 in 19 days |
| Only links, phrases and pairs tie people together | 0.92 | 0.81; 0.4 | 1.00; 0 |
| 240 scenes, more kinds, and whether members are regulars beyond chance | 0.92 | 0.93; 0.1 | 1.00; 0 |
| 400 scenes with small networks and timers, eight times the weight, a threshold of 0.7 for 0.75, and a gate against chance | | 0.96; 0.25 | 1.00; 0 |
| Strangers weighed against visits as brief | | 0.97; 0.33 | 1.00; 0 |

Our scenes changed between rows, so that column is only a rough guide. In the third row, roles began to share a link in place of a name.

## What failed

- **Blends.** In a small network, two scripts that share one uncommon word grew into one candidate, and the judge rightly called it a campaign. One blend held at least seven crews and three habits.
  Cutting in two at the end could not undo that. Candidates are now taken apart while they grow.
- **Names as ties.** We let a rare name tie people together if the text was English or in familiar words. That is a guess, as [the quarter hour found](own-evidence.md), and we deleted it.
- **Runaway growth.** Among 23,000 users, one candidate of common foreign words took in 70% of all visits, and confirming took 10 s. Dropping what very many people say in ordinary ways made it 2.5 s.
  On a full lane, widening compared 1,400 candidates with all their members' words, for 36 s and 3.3 GB. A budget in proportion to the visits made the pass 8 s and 0.6 GB.
- **Trusting the judge where it had seen nothing.** Where people say single lines in rooms at random, it reported 482 of 500 independent users. A group now needs evidence against chance, which
  pays for picking its members and its scripts, or else a shared script.
- **The cap biases the manners.** A common word survives only from brief visits, and in a short range every brief visit is a stranger's. The first quarter hour of 500,000 users gave 810 groups.
  Weighing strangers against other brief visits, and fitting on a few hours of each scene, left 4, all planted. The same bias sent thousands of keys to Tucker3, which is probably why the root ran out of memory among 2,000,000 users.
  Fixed caps took 500,000 users from 8,660 seeds and over 2 GB to 2,037 and 0.7 GB.

## Kinds left out

We fitted 13 times on the candidates of 240 scenes, each time without about one conduct and two habits. The table counts candidates at a probability of 0.75, with each storyline weighing 1.

| Judge | Campaigns accepted | Innocent storylines accepted |
|---|---|---|
| Kinds in the fit, other scenes | 92% | 46 |
| Kinds left out | 76% | 744 |
| The same, without the seven features that may point either way | 75% | 650 |
| The same, with trees of depth 2 | 72% | 729 |
| The same, with a third as many features at each test | 76% | 734 |

We had guessed that a plainer judge would carry over better. It did not. The loss lies in a few kinds that are like no other. Left out, 88% of accounts that warm up with small talk
were missed, 83% of shills in their own rooms, 62% of hijacked accounts and half of brigades. Most apps' signatures, room bots and away notices were accepted. Only more kinds help.

The whole pass, with the final scenes, agrees: `training.days.validate` gave a member F1 of 0.88 for kinds in the fit and 0.78 for kinds left out. We had aimed for 0.9.
