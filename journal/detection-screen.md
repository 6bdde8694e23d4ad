# What the screen keeps, and how it is weighed

Figures are mean member F1 on development seeds. "Rooms" is a second generator, of room-shaped chat. "Planted" is real chat with
21 groups written in its own words. "Zoo" is 29 odd campaigns at once, written to break the detector.

## The problem

The prototype's screen lost small and rotating groups (plain 0.93, hard 0.60 to 0.80 at 30,000 users), and found 16 of 28 at
2,000,000. Tucker3 sees only what the screen keeps, and has 48 components for all of it.

## One sort, and keys that meet by word

A token is a word's top 36 bits above a 28-bit message number, with messages ordered by user, room and bin. One
`np.sort` then gives each user's repeats as runs, and the inverted index that the confirm step needs. One keyed sum, by
word, room, bin and role, puts all of a word's counts on one seat. The role and the room's size class are in the key, so
the value is one small integer. We expected to need four columns and a broadcast of room sizes.

## Routes, in the order that we needed them

| Change | Before | After |
|---|---|---|
| Habits and bursts, less each room's own talk | | Rooms at 30,000: plain 0.919, hard 0.715 |
| Repeated word pairs, with the confirm changes of the same commit | Hard 0.76: groups of 10 and 20 in ordinary words scored 0 | Hard 0.999; 28 of 28 at 2,000,000 |
| Weights by how much of a message was kept, and less for a room's regulars | Planted: plain 0.944, hard 0.675 (5 seeds) | 0.958, 0.734 |
| A second pass that favours bursts | 0.958, 0.734 | 0.987, 0.862 |
| Identical long texts | One text, once from each of 40 accounts over the period: never proposed | Found |
| Entries in no burst share a cell for each quarter of the range | Slow campaign 0.948, zoo 0.93 | 0.998, 0.98 |
| A user fills at most two places in a cell, and keywords are ranked by their block | Planted hard 0.861 | 0.903 |

Pairs are cheap because only words that a user already repeats are paired, and only pairs that the user repeats travel.

## Wrong guesses

**Degree scaling ignores weights.** Dividing by the roots of row and column totals gives every tight block a singular
value near 1, whatever its weights. The weight has to be applied again afterwards. Without that, planted was 0.950
against 0.958. A cell floor of 2 entries gave 0.862, 4 gave 0.958, and 8 was slightly better on plain groups and worse on
hard ones. We use 6.

**Rotating groups were starved by the keyword rank, not by the screen.** Six changes of words need six keyword
components, each with a sixth of the energy, and real chat's habits outbid them. Halving all other weights in a second
pass fixed it, but then lost steady campaigns that the first pass had crowded out:

| Second pass: burst weight, other weight | Planted hard | Zoo in real chat | Zoo in rooms |
|---|---|---|---|
| w, w^3 | 0.760 | 0.877 | 0.907 |
| w, w/2 | 0.873 | 0.914 | 0.873 |
| root of w, 0.8 w^2 | 0.860 | 0.915 | 0.896 |

We kept the last, with 0.6 once the quarters had made habits stronger.

**A fine time axis hurts groups that keep no time.** Twenty users with a dozen entries each, over 6 words and 45 bins,
hardly ever share a cell. Cells for each bin, eighth, quarter and half of the range gave zoo-in-rooms 0.925, 0.948, 0.983
and 0.971.

**A word's energy is the wrong rank.** It divides a block's energy among its words, so one nickname outranks each word
of a bot farm. Among 400,000 users a farm of 50 was missed. That run was also spoiled by a weak text hash in our
experiment, which made false copies, so the gain that we trust is the one on planted chat above.

## Cost

One seat of 40, with 5,000 users and 0.8 million words, replayed alone on recorded payloads: 0.43 to 0.57 CPU-seconds,
of which the screen is 0.3. The root took 0.8 to 1.06. Two passes take 57 to 59 collective operations. On one seat, 3 million
messages took 6.0 to 7.0 s with 21 million words, and 8.8 to 9.5 s with 32 million, on a busy machine. 45 million
messages with 480 million words took 214 s, and 12.6 GB above the table.
