# Ranges that slide, and groups with the same words

## The problem

Every accuracy figure came from ranges that start with one of the generator's periods. Running clusters, whose ranges
slide, showed two wrong answers: a false group in 2 of 10 results at 125,000 users, and plain F1 0.933 on seed 8.
Both came back offline, on one seat, and at 10,000 users. The truth and the scoring were right.

## A cut wave

Every false group was a flood in the first or last bin, sent by 5 to 34 members of a group of 120 that pastes a new text
in each wave. A group learns a new text only when 40% of its members send it. The range's edge left fewer, and they
settled as a flood of their own. The check for repeats missed it, since it needs much the same people or a common word.

The root now drops such a flood when it has the names, so it does not matter which pass found which. We did not drop
every flood inside a larger group: away from the edge it is a whole event, and its text is worth showing.
The cut wave's messages are not added to the group's.

## Two groups with the same words

We guessed that seed 8 was special, or that the edge was to blame. Neither was so. Two groups of 30 with the same five
words were reported as one in 13 of 45 ranges on seed 8, and on many other seeds. There were three causes:

- Turns in neighbouring bins made one wave, so the groups passed for the early and late members of one.
- A parted group's signature matched the other group again when they had two or three turns in common.
- A group of 12 beside one of 50 had no bin with more than its share of the members, so its bins were never looked at.

When nearly every member is plainly on one side, we now call the sides crews. They stay one group only if they share
every whole wave and never swap places. Otherwise each signature gets a weight for its own bins and the other crew's,
and keeps it through the rounds. That adds a byte for each bin to those signatures, and no collective operation.

The risk is cutting one group in two, so we planted both kinds in 2,500 users' chat. Each cell counts the groups under
F1 0.9. Compare within a table only.

| 80 development seeds | Pairs, of 800 | In fixed order, of 320 | Two squads, of 80 | Loose, of 480 |
|---|---|---|---|---|
| Before | 153 | 8 | 23 | 13 |
| One group only if 85% of waves keep the order, judged by bins | 68 | 15 | 34 | 15 |
| Order judged by members, only for crews; small parts' bins | 63 | 9 | 23 | 13 |
| Crews found without the test for members who miss a whole side | 28 | 12 | 23 | 14 |

That last version cut 2 loose groups of 8 into crews of 4, and lost them. A crew now needs five members.

| 100 further seeds | Pairs, of 1,000 | In fixed order, of 400 | Two squads, of 100 | Loose, of 1,000 |
|---|---|---|---|---|
| Before | 215 | 16 | 35 | 21 |
| Crews of five | 52 | 17 | 35 | 22 |
| A whole wave with one crew alone also parts them (kept) | 32 | 17 | 41 | 22 |
| That, with waves joined across one empty bin | 51 | 17 | 31 | 21 |

Two squads are one group whose halves act 10 to 45 s apart. We accepted their loss, since a group that is reported in two
halves hides nobody and links no strangers. The rejected versions were not committed.

## Result

On seeds that we had not looked at:

| | Before | After |
|---|---|---|
| 96 sliding ranges at 30,000 users: false groups | 2 | 0 |
| Ranges with plain F1 under 0.97 | 7 | 0 |
| Mean plain and hard F1 | 0.995, 0.916 | 1.000, 0.946 |
| CPU-seconds for one range, on a busy machine | 2.19 | 2.13 |
| Pairs under F1 0.9, of 1,000 | 190 | 32 |
| In fixed order, of 400; two squads, of 100; loose, of 1,000 | 15; 49; 10 | 18; 53; 11 |

The two groups of 6 with the same words were still one in 6 of those 96 ranges. The detection floor and real chat did not
change, and the second generator moved by 0.0001 at most, from 3,000 to 200,000 users.

## What is lost among 2,000,000 users

One central run on seed 7 gave plain F1 1.000, hard F1 0.812 and no false group. Three of the 16 hard groups were lost.

| Group | Why |
|---|---|
| 20 members in ordinary words | The screen kept 718 of their entries, and 327 reached the tensor, but neither pass gave them a component. The second pass's tensor held 397,000 users. The group of 50 was found. |
| 20 and 50 members with no keyword | The noise in the matrix between ticks grows with the root of the users, and a group's eigenvalue does not. None of the 6 seeds lasted a round. |

We left both. More components or passes would cost time in every refresh.
