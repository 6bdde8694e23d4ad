# Hard groups in large networks

Figures are mean member F1 of central runs. "Rooms" is a second generator, of room-shaped chat. We tuned on seeds under 100.

## Where groups were lost

| Group | From | Stage | Cause |
|---|---|---|---|
| No keyword, 20 and 50 members | 30,000 and 125,000 users | Seeds | Their eigenvalue lay inside the noise of the matrix between ticks. |
| Ordinary words, 12 to 50 | 2,000,000 | Tucker3 | The screen kept nearly all their entries, some 640 for 20 members, but also 30,000 to 70,000 habits of the same words. Those filled the cells. |
| A new text in each wave, 12 | 2,000,000 | Confirm | The seed was exact. Others matched on three of the texts' common words, and the group had no edge. |
| Six who also chat | 2,000,000 | Scaling | Most of their entries missed the 2,048 keywords in the first pass, and crowds took the second pass's components. Not fixed. |
| Rooms: 12 who change their words | 2,000,000 | Screen, then Tucker3 | Only 45 entries were kept. Not fixed. |
| Two with the same words | Any | Confirm | Most of their turns shared a bin. |

## Ordinary words

An ordinary word in a clear phrase is now its own keyword. On one network of 2,000,000 with eight such groups, five were
lost before and none after. Cuts of 4.5 and 5.5 sigmas did the same; 3.5 crowded out another group.

## No keyword

The group's signal over the noise, among 125,000 users, for 50 members with 14 moments. A bare eigenvector needs about 1.2.

| Weight of a message | Evenly spaced moments | At random times | At random, in chat with no spells |
|---|---|---|---|
| Less for the talkative (as before) | 1.12 | 0.94 | 0.93 |
| Its share of its spell, times its user's spells | 4.01 | 1.83 | 0.87 |
| The same, with the spells squared | 5.00 | 1.86 | 0.74 |

So half of the gain belongs to our generator, which spaces moments evenly. With the new weight alone, 50 members in chat with
no spells fell from 10 runs of 10 to 6. A blend mended that, at twice the CPU. We kept both matrices and send a triangle
of each, so the bytes are as before.

Power iteration that is kept positive and sparse found a planted set at a signal of 0.8 in 37 trials of 40, against 2 for
eigenvectors. Matching by wave, where it had been by tick, took F1 at 2,000,000 from 0.69 to 0.97, and false members
in 120 small runs from 470 to 156. Two rounds then found the same members as four.

Seven moments within 100 s were found in 4 runs of 20, against 6 before, when three in ten of the members were false.

## The same words

Members' masks now hold eighths of a bin, and crews are also sought by turns: runs of ticks with a pause between them.

- With the bins' turnout of 0.4, turns cut 2 more loose groups of 960 in two. They need 0.65.
- Counting any change of leader as a swap parted a third of the remaining pairs, and cut a group of 16 on seed 205 of
  `many-groups`. A narrow change now counts only after a lead of half a bin.

## Common words in a signature

Dropping words above 0.3% of messages from every signature with ample evidence saved the group of 12. It also accused a
conversation in real chat, in 2 runs of 48. It now applies only to groups that keep time.

## Not kept

Halving the second pass's weight for users with one message in a burst, as in news, saved the group of six on the seed
that showed the loss, and on one of two unseen seeds. That is too little to go on. Ranking keywords by the share of their
uses that the screen kept is untried.

## Result

| Unseen seeds | Before | After |
|---|---|---|
| 30,000 users, 96 sliding ranges: plain, hard | 1.000, 0.947 | 1.000, 0.996 |
| 125,000, 10 seeds | 1.000, 0.901 | 1.000, 0.997 |
| 2,000,000, 5 seeds | 0.977, 0.811 | 0.987, 0.946 |
| 5,000,000, 1 seed | 0.999, 0.688 | 0.999, 0.797 |
| Rooms at 200,000, 46 seeds | 0.999, 0.990 | 0.999, 0.988 |
| Rooms at 2,000,000, 1 seed | 0.997, 0.900 | 0.996, 0.995 |
| Real chat with planted groups, 60 seeds | 0.964 | 0.973 |
| Groups under F1 0.8, of 4,800 in pairs with the same words | 56 | 4 |
| Two squads cut apart, of 300 | 87 | 89 |
| `many-groups`, 61 seeds: groups lost | 6 | 4 |

Three of the five runs at 2,000,000, the Rooms run there and the run at 5,000,000 came before the last changes to the swap
rule. One of the three merged a pair, which led to those changes. An earlier version lost a group of six on one further seed,
where the old code found it, and so did the run at 5,000,000. Rooms at 200,000 lost 12 members in ordinary words in 4 runs of
52, against 2. Seed 200 of `many-groups` now loses a flood of 12.

No run without groups reported one, up to 2,000,000 users. The false groups that remain are the same before and after: half of
a loose group, in 3 of 480 runs with many such groups and 1 of 192 sliding ranges, and a headline that 200 people paste, in 8 of 120.

| 80 seats of 5,000 users, two seeds, 12 runs | Before | After |
|---|---|---|
| Collective steps | 110 | 112 |
| MB received: mean seat, busiest | 16.0, 65.3 | 16.0, 65.2 |
| CPU-seconds: mean seat, busiest | 0.524, 1.18 | 0.527, 1.23 |
| Modelled critical path, s | 4.03 | 4.08 |

Repeats of one run differ by up to 15% in CPU. When no timing candidate stands above noise, a refresh takes 4 steps fewer than before.
