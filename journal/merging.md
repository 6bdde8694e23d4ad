# Merging once, or in rounds

Both are in commit 31b22f7, and have since given way to [one exact summary](summary.md).

## The problem

Each node holds the rows of its own users, and only summaries may travel. The result must still match a central Tucker3.

- **Once** is the published idea. Each node runs its own Tucker3, and summaries are merged by SVD up a tree.
- **Rounds** has every node compress its rows against the same keyword and time factors, adds the summaries up, and
  repeats. It is the central iteration with its sums spread out.

An early prototype, with simulated nodes, found that `once` kept 4 of 17 groups at 400 nodes and `rounds` kept all 17.
Both are built, and `rounds` is the default. The first commit that ran from traffic to groups is tagged
`first-end-to-end`: 87dd5e834ffb695406adfbe3dd8cdbfcd6971823.

## On the running cluster

`shoal analyze --nodes N --merge M` at commit c5f0fbb, on a second generator's room-shaped chat: 29,146 users, 668,991
messages and 28 planted groups, all of which `--central` finds. The two took turns, three runs each. All nodes shared
8 cores of a machine that was busy with other work, so the seconds are rough, and grow with the node count.

| Nodes | Merge | Groups that match central | Fit against central | Factor MB, all nodes | Busiest node's MB, all kinds | Tucker3 s | Refresh s |
|---|---|---|---|---|---|---|---|
| 8 | once | 28 of 28 | 91.6% | 30 | 9.8 | 0.7, 0.8, 1.1 | 3.4, 3.9, 7.2 |
| 8 | rounds | 28 of 28 | within 4e-8 | 59 | 13.1 | 0.5, 0.5, 1.0 | 3.4, 3.5, 5.6 |
| 40 | once | 28 of 28 | 93.0% | 156 | 13.5 | 1.3, 1.4, 3.4 | 5.3, 5.6, 12.7 |
| 40 | rounds | 28 of 28 | within 4e-8 | 290 | 15.1 | 1.3, 1.6, 3.7 | 5.2, 5.8, 12.6 |
| 100 | once | 28 of 28 | 91.6% | 377 | 12.7 | 3.3, 4.2, 4.4 | 11.6, 14.3, 16.6 |
| 100 | rounds | 28 of 28 | within 3e-8 | 709 | 15.5 | 4.8, 6.8, 10.8 | 14.8, 17.9, 30.2 |

We expected `once` to lose groups here, and it lost none. It misses the tolerance on the fit every time, and sends about
half the factor bytes. Our reading is that this screened tensor is small and clean, and that the confirm step needs
only a rough seed. Factor bytes are 7 MB a node however few users a node has, so they are small only beside large traffic.

## Where once fails

Its weakness shows when groups are faint beside each node's own noise. This is Tucker3 alone, with seats as threads, in
single runs: 160,000 users with four stray entries each, 2,048 keywords, and 28 groups of 75 to 191 members. A group is
found if some component has it at F1 above 0.9.

| | Central | Once, 8 seats | 40 | 100 | 400 | Rounds, 400 seats |
|---|---|---|---|---|---|---|
| Groups found | 28 | 28 | 25 | 1 | 0 | 28 |
| Fit against central | | 99% | 84% | 11% | 9% | within 2e-7 |

With a member or two on each seat, a group looks like any other user, and the seat's own Tucker3 drops it. Lanternet has
400 nodes, so the default is `rounds`.

## Making rounds give one answer

Sums over different splits differ by rounding, so nothing may hinge on rounding.

- **No subspace is cut out of a spectrum.** Identical bot groups give equal eigenvalues, and rounding would pick which
  to keep. Every factor, the time factor included, moves only by products with the last one, from a seeded start.
- **Gram matrices are float64**, so the cutoff during sweeps can be 1e-10. The prototype's 1e-5 applies to the finished
  model. With 1 to 60 identical groups in three time patterns, on 3, 8 and 17 seats, user factors agreed within 3e-6.
- **Varimax runs until the turn stands still.** It first stopped when its criterion rose by less than 1e-6, and a test
  on three seats disagreed with the central run. Rounding was picking the last step, and user scores differed by up to
  4e-3. A fixed 30 steps still left 4e-4. Converging, with momentum to halve the steps, leaves 3e-6.
- **Varimax reads a sample of 2,048 cells.** We first took the strongest 8,192, which could leave a faint component with
  none. The sample now gives each component an equal share. On five screened tensors from room-shaped chat, all 50
  components matched varimax on every cell (cosine above 0.99), in 0.04 to 0.13 s. On three synthetic tensors with 20
  groups, 9 or 10 of the 50 settled elsewhere.
- **Signs come from the users.** Taken from the loadings, a sign turned a group over when the time factor held little of
  its bin, and the group was lost on every split.

## The start

With the prototype's wholly random start and eight sweeps, `once` had a better fit than `rounds` on one noisy tensor. That
could only mean that `rounds` had not converged: random weights cancel across the bins in which a group repeats a word.
The table gives the share of the fit after 24 sweeps.

| Start | Sweeps | Screened chat, 30,000 users | 200,000 users | Noisy: 160,000 users, 8,192 keywords |
|---|---|---|---|---|
| Random | 8 | 99.6% | 99.4% | 92.4%, 27 of 28 groups |
| Random | 6 | 99.2% | 99.0% | 72.2%, 25 |
| Keywords weighted by their energy | 8 | 90.2% | 92.2% | 43.0%, 8 |
| Nearly the same weights in every bin | 8 | 98.1% | 97.7% | 99.3%, 28 |
| Half random, half the same in every bin | 8 | 99.9% | 99.5% | 99.3%, 28 |
| **Half and half** | **6** | 99.5% | 99.3% | 99.0%, 28 |

Weighting by energy looked the obvious choice, and was the worst. Six sweeps from the mixed start scored as well in the
whole detector as eight did, at both sizes, and send a quarter less.

## Against pyttb

`python -m benchmarks.tucker_peer --seed 86604` has a 3,000 x 2,000 x 30 tensor with 53,099 entries, on one core of a
32-core AMD EPYC machine, while another benchmark used 12 others. pyttb 1.8.6 is stopped at the first sweep that reaches
our fit, which is its third.

| Run | Shoal (d180b57), s | pyttb, s | Ratio |
|---|---|---|---|
| 1 | 0.184 | 12.3 | 67 |
| 2 | 0.091 | 11.2 | 123 |
| 3 | 0.081 | 10.8 | 134 |

Our fit is 98.5% of pyttb's after 30 sweeps, and the groups are the same (mean F1 1.000). In an earlier run, giving pyttb
a dense tensor made it slower.
