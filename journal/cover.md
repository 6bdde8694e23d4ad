# The groups cover what the judge accepted, and a raid is judged whole

## The problem

Release 0.6.0 lost members of plain floods in three places.

- **Choosing.** Twenty accounts post "buy zorkcoin now", and twenty "buy zork coin now". The judge accepted all forty. The second half ranked first, since it has words of its own, and
  the whole was dropped for containing it. Where half of a flood spaced out its link, the half with the working link went unreported.
- **Judging.** A raid of 300 accounts was found with one line and missed with five. Each line was judged alone. Most of its senders post it once, and the other lines counted as their chat and as the room's.
- **Confirming.** A line could vanish before it was judged. Its signature took up the words that its senders also say, became a blend, and was then parted so that the line was in neither half.

The opposite fault had the same cause. When a small crew was taken out of a larger candidate, the rest was reported on the verdict that the crew had earned.

We drew floods with random sizes, lines, spellings, rooms and durations, over generated chat and over #ubuntu logs. All labels are model-labelled.

## Remainders

Whoever an accepted candidate leaves in no group is judged again without the others. This replaces the rule that let a candidate stand without its small crews.

A further round of judging would cost four hops in nearly every refresh of a large network. But the final groups are counted once more anyway, for their reasons, so remainders travel with them.
The price is that a remainder cannot be joined to its sibling, since the figures of the union are not known. Two spellings are often two groups.

We considered letting a flood never give way to its parts, which would make one group of them. But a crowd's chant with a few accounts that add a link has the same shape, and those must not share a verdict.

The usual threshold was wrong in both directions. A spelling of 301 accounts got 0.69 alone where the whole had 0.92, and one of 207 got 0.66 against 0.95, partly because its sibling's senders
now passed for the room's one-time speakers. Six regulars who shared one foreign word with a lure got 0.76. So a remainder with a script is given the mean of its own probability and the whole's, if its own is over a half.
One without a script needs 0.9.

## Raids

After the last match, each seat finds every post of every line, whether or not its sender is a member. Counts for each line, and for each pair of lines, travel with the sums about quoters. Every seat then
unites the same lines, and the union is judged beside the other candidates. It adds no hop.

These versions failed.

| Version | What went wrong |
|---|---|
| Unite any scripts that accounts mix at one time | In a stream, 41 viewers joined a crew of seven. Now the senders of two lines must post about equally often. |
| Let a blend of texts be a line | "Good morning" from ten spammers and "good vibes" from a visiting crowd became a group of 59. A line must now be one text. |
| Ask a line for 80% of its words in common | "Delete your account loser" in four spellings was no line. Half of its words must now be fixed. |
| Count stop words among the fixed ones, and match a line as loosely as its candidate | Two campaigns with their own links became one group of 172. A post must now have most of its line's fixed words. |
| Unite any lines of one room and time | A few onlookers who sent one sentence joined the raid in 6 scenes of 20. A line that nobody mixes now joins only other such lines of about its size, which leaves 2. At a quarter of the size, eight onlookers still joined four lines of 30, so it must now have half. The tables below were made before this. |
| Rank the raid against its lines | A raid of 23 displaced lines that together held 39 of 40 accounts. The raid now takes its lines in. |
| Let a rejected raid count as a crowd | It was set aside as a flood, and took the acts of a real group with it. |
| Credit each act to its first line, to see if the union adds any | A blend with a lower number took the credit, and two raids in seven were never judged. The judge's own overlaps now decide. |
| Take in only members of a line | Those who posted two lines once each were in none. Copies now count, but a line's author stays out. |

A union has few words that two acts share, and its lines' common words do not stand out. A raid with one post for each account got 0.58 where one of its lines, sent by all, got 0.64 to 0.75.
Three features therefore treat a raid's lines as one text. We did not refit the judge. Those features now mean for a raid what they meant for one line, and F1 on its own scenes is no lower.

The count of a room's other speakers was scaled from the sample by acts, and not by members. Its noise made a raid of 2,247 accounts look like the habit of its room.

## Lines that vanish

Words that come exactly as often as each other in a candidate's acts are one line. Such a line is now also followed by itself, if only some members post it, or if the candidate is a burst of little but its own words.
We first did this for every burst with a script. That cut padded and free texts into parts, and added two innocent groups in 240 scenes.

## Measured

Each cell counts the scenes, of 60 new ones, in which over 2% of the accounts were in no group. Nobody innocent was reported in any. The middle rows each leave one change out,
and were measured just before the last small mends. All but the first row also have [the sampling of large floods](large-floods.md).

| | Raids of 1 to 8 lines | One line in 2 to 4 spellings | Floods of 10% to 95% of a range, with both |
|---|---|---|---|
| 0.6.0 | 41 | 18 | 38 |
| Without remainders | 11 | 18 | 1 |
| Without raids | 40 | 0 | 19 |
| Without following lines | 5 | 2 | 2 |
| Now | 4 | 0 | 0 |

The raids that are still short have 40 accounts and seven or eight lines. Some of their lines have under five senders, and a raid in which each account posts once is near the threshold with one line too.
`python -m benchmarks.growth --seats 9` counts 32 hops in both releases.

## Both releases

This is with [the marks](marks.md) and the sampling of large floods. The traffic comes from three generators outside the repository, two of them over the #ubuntu logs and one over the Gitter history.
We developed on seeds 0 to 9. Each cell has 0.6.0 and then this release.

| Traffic | Seeds | Runs | Mean member F1 | Innocent groups | Bystanders |
|---|---|---|---|---|---|
| 25 attacks and 13 crowds | 10 to 15 | 6 | 0.520, 0.528 | 12, 12 | 15, 1 |
| | 20 to 25 | 6 | 0.504, 0.513 | 12, 12 | 25, 4 |
| The same among 100,000 users | 10 to 12 | 3 | 0.495, 0.513 | 4, 5 | 7, 2 |
| | 20 to 22 | 3 | 0.520, 0.536 | 5, 5 | 3, 0 |
| The crowds alone, with the log's own two floods | 16 to 18, 26 to 28 | 6 | 0.833, 0.833 | 8, 8 | 0, 0 |
| Campaigns and crowds as they occur, up to 100,000 users | 10 to 12 | 12 | 0.998, 0.998 | 0, 0 | 0, 0 |
| | 20 to 22 | 12 | 0.996, 0.998 | 0, 0 | 0, 0 |
| Two days of 3,000 users, as a query | 10 to 12 | 3 | 0.877, 0.877 | 9, 9 | 0, 0 |
| Three days of 20,000 users, as a query | 10 | 1 | 0.822, 0.822 | 3, 3 | 0, 0 |
| Three days of crowds alone, as a query | 10 | 1 | | 4, 4 | 0, 0 |
| Those five runs of days, as long results | 10 to 12 | 5 | 0.998, 0.998 | 1, 1 | 0, 0 |
| Scenes of `training/` | New ones | 200 | 0.889, 0.891 | 18, 18 | 25, 28 |

The raid of five lines rose from 0.12 to 1.00. The crew of four fell from 0.55 to 0, since it had been found only with bystanders. Thirteen raiders who share only their target's name fell from 0.30 to 0.21 on one set of seeds.

There is one more innocent group. It is a friendly visit whose sixty fans paste a greeting, which both releases report in two runs of three. In that run, the 31 who pasted it twice became a candidate, which they had not in 0.6.0.
Seeds 20 to 22 are not untouched: one of them showed the group of 172 above, and we mended it before this table was made.
