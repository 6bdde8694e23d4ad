# One exact summary, solved block by block

## The problem

[Tucker3 in rounds](merging.md) was exact, but at 400 seats it took 208 hops and sent more than the messages weigh.
Merging once sent less, and lost groups because each seat cut its model to dense ranks. Both had 2,048 keywords and 48
components, so at 2,000,000 users crowds pushed out groups of six.

## What a seat ships

Proposing for 2,000,000 users on 400 seats, with the modelled network of `benchmarks.proposals`, three runs each.
Old and new ran minutes apart on a busy machine, on different seeds.

| | Rounds, two passes (31b22f7) | Summary (534085d) |
|---|---|---|
| Hops, with scaling | 232 | 10 |
| MB of factors; of counts for scaling | 4,498; 168 | 21; 131 |
| MB into the busiest seat | 57 | 1.6 |
| CPU of the median seat and the busiest, ms | 83, 313 | 31, 106 |
| Critical path, s | 2.78 to 2.81 | 0.18 to 0.23 |

The other exact form is the Gram matrix between cells, added up. We built only its climb (eb24c61, removed in a64f01f):

| The climb alone | MB in all | Into the root | Root's CPU, ms | Path, ms |
|---|---|---|---|---|
| Summaries | 2.2 | 0.67 | 11 | 27 to 30 |
| Gram matrices | 5.7 | 2.12 | 35 | 56 to 60 |

A row of k cells makes k(k+1)/2 pairs, and seats share too few cells for the sums to win that back. For the same reason
the SVD at a merge gains little: over a whole network it removes 3% to 22% of the values. The screen and the filter
below do the shrinking. Most of the 21 MB is the components on their way down.

## Blocks

We expected the tensor to fall apart into connected components. It does not: 95% or more of the keywords were in one, on
every network with ordinary chat. So keywords are joined by the cosine of their users, and only where a link is near the best of both its
ends. Each block gets a truncated higher-order SVD, with every component above a floor. Blocks share no keyword, so their
fits add up exactly. A burst-weighted second pass and further passes on what was left became needless.

The root makes the blocks, and its row and column solve them. That costs two hops. One seat would need 0.9 s.

## Dropping the 2,048 keywords

With no limit, 2,000,000 users gave 7.5 million values and 13 s of solving. Nearly all were private habits.

| Filter | Values | Outcome |
|---|---|---|
| Strength above 0.2, the measure that ranked the 2,048 | 7.0 million | Groups of six have 0.19 to 0.3, and the habits about 0.22 |
| Strength above 0.3 | 170,000 | Would lose those groups |
| At most 32 users of each cell | 1.3 million | Not enough alone |
| Users alike in their other words, or a strong word alone; cells sampled to 256 entries | 62,000 | Lost some groups with one word |
| **The same, and whatever is said in a burst** | 94,000 | Kept |

Likeness is 32 signs of a SimHash for each keyword, added up in the same trip as the cells' totals.

## The floors

| Floor | Outcome |
|---|---|
| Energy 0.05 | Lost 20 of a room's 120 regulars, and 3 of the 64 faint groups that rounds found |
| 0.02, the one kept | As many faint groups as rounds, but six seeds for each group: the differences between its members |
| And 0.3 of the energy of the others on the same cells | Two seeds for each group. With 0.5, more pairs with the same words began as one seed. |
| 0.02 in room queries | Lost subjects in a busy room that rounds had found |
| 0.005 there | Found them, but 1,951 seeds took 11 s to confirm |
| And 0.002 beside the strongest keyword | 369 seeds and 2.4 s. Of ten subjects with 20 people 7 were found, and 4 by rounds; with 8 people 1, and 2. |

## One answer on every split

Float32 summaries would move numbers by 1e-7, and a refresh compares very many with thresholds. So turned rows
travel as float64, ranks come from thresholds and never from counts, and varimax starts from pivoted QR with ties broken
by the cells' hashes. On 11 networks split over 3, 12 and 40 seats, every seed had the central run's messages, and the
fit differed by at most 3e-16.

A seed's size would have cost a sum of four hops. A cell's loading over its total is the mean score of those who said it,
which gives the size: 96% of estimates were between 0.75 and 4 times the truth.

## What is proposed

A group counts if some seed has three of its members, who are at least 60% of the seed.

| Network | Seeds | Groups |
|---|---|---|
| Campaigns over real chat, 7 runs up to 100,000 users | 417 to 865 | 98 of 98 |
| 500 groups among 100,000 users | 1,016 | 500 |
| 2,000,000 users, two runs | 1,132 and 1,161 | 65 of 68. The rest have six members, and share a seed with the group that has the same words. |

A campaign that draws a few words at a time from hundreds has no two words alike, and comes out as a seed for each word or
cell: eight of them gave 2,004 seeds. That costs time in confirming. Larger blocks and lower cosines hardly helped.
5,000,000 users were not measured.

## Against pyttb

`python -m benchmarks.tucker_peer --seed 86604`, a 3,000 x 2,000 x 30 tensor with 25 groups, on one core of a busy machine.
Shoal took 0.17 to 0.19 s to a fit of 0.069, with one component for each group. pyttb, at ranks (50, 50, 20), passed
that fit in its second sweep, after 7.2 to 11.2 s.
