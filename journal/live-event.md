# A live event

## The problem

Every figure so far was for a quiet quarter hour. In a live event the chat doubles, half of it is in four rooms, and a raid of 100,000 accounts comes. On small clusters, floods had made refreshes
15 to 22 times as slow, and spikes had been partly rejected. Nothing could make such traffic at full size, so nobody knew which of those troubles belong to the target.

## The traffic

A relay must make its own part without the rest. Ordinary chat is drawn for each cohort and second, so the event only multiplies that rate, and sends the added share to four rooms by a hash of each message.
The same multiplier gives steps of rising load. Networks without an event have the same bytes as before.

The planted groups come back in every period, so they raise one alert each, during the backlog. Timing alerts needed attackers who strike once. Those are scripted like any group, and every relay makes the whole script.
With the great raid that takes 0.8 s and 270 MB, once, ahead of time. Making only a relay's own raiders would have needed a second way to script a group.

| Relays in one process, at full size | Core-seconds for a quiet second | In the event | During the raid |
|---|---|---|---|
| 1 | 0.015 | 0.023 | 0.029 |
| 17 | 0.18 | 0.32 | 0.35 |
| 50 | 0.28 | 0.57 | 0.69 |

These leave out sending. Seventeen relays see 58% of all users, so they make most of the network's text. That is why the trial can put the relays on hosts of their own.

## What the event breaks

`benchmarks.growth --seats 25 --users 80000 --raiders 100000` analyses the true event, of 90.8 million messages, with one core for each seat. It has no early passes, no ingest and a modelled network. It ran three times for each build on a quiet machine of 32 cores.
Each run found the raid whole, with F1 1.0 for plain groups and 0.95 for hard ones, and with no false group. The two builds gave the same groups.

| Phase, seconds on the critical path | Before | With the sample of texts | The median seat's CPU, before |
|---|---|---|---|
| People, coverage, index, screen and scale | 11.3 to 12.5 | 12.1 to 12.4, with the search by facts | 10.1 to 10.8 |
| Tucker3 | 5.1 to 5.5 | 5.1 to 6.0 | 0.64 to 0.76 |
| Confirming | 1.5 to 1.6 | 1.6 to 1.7 | 1.3 |
| The groups' figures | 0.95 to 1.06 | 0.38 to 0.42 | 0.73 |
| Describing and naming | 0.36 to 0.46 | 0.39 to 0.42 | 0.26 |
| In all | 19.5 to 21.0 | 19.6 to 21.0 | |

The first row is work that more machines share, and that early passes partly do ahead. **Tucker3 is not: over 4 s of it was on the root alone.** No small run had shown that, and it would have been the same on 400 machines.

To study it in 14 GB, we kept one of the four rooms and the raid, and saved the root's summary. That overstates the raid, which is then 7% of the messages and not 1%. The summary had 41,000 keywords and 432,000 rows.
Joining keywords into blocks multiplied out all their pairs three times, although the second and third rounds found only 360 and 37 close pairs. Then the root decoded seven arrays for each of over 20,000 blocks.

| Change | Measured on | Before | After |
|---|---|---|---|
| Later rounds ask only about the blocks that were close to another. The blocks are the same. | That summary, once | 4.9 s | 2.2 s |
| A block's components travel as bytes | That root's decoding, under a profiler, once | 2.5 s | 0.5 s |
| Both | That run's Tucker3 phase, under a profiler, once | 15.5 s | 7.7 s |
| A group's reasons read the texts of about 2,000 members | The table above | 1.0 s | 0.4 s |
| That sample allows for the accounts that a thinned search left out | Those steps for a flood of 50,000 accounts on four seats, once | 2.1 s | 1.0 s |
| Naming and filing make no Python call for each member | A result with 100,000 members, the best of ten | 0.75 to 0.81 s | 0.46 to 0.48 s |

The first two came after the runs at true size, which were not repeated. The whole flood took 4.5 s, against 1.3 s for about as many ordinary messages. Members' messages are now also decoded in blocks, whose own gain we did not measure.

## On a cluster

Four nodes on one core each took a raid of 100,000 accounts among 110,000 users, with a result every 30 s, before any of these changes. The raid was then over half of every range, so this is far harsher than the target.
Nothing was rejected, the alert came 54 s after the first line, and all 100,000 were found with nobody else. Lag rose from 5 s to between 16 and 22 s, of which naming the groups on the lead took 1.0 to 1.8 s. The fullest node peaked at 2.9 GiB.
Replayed on nodes that were capped at 4 GB, it took 1.4 GiB each, with a long result. The queue, the report and a look-up each answered within 0.7 s, the command's start included.

With the event in proportion, 32,000 users on four nodes had a lag of 4.3 s before it, 4.3 to 5.0 s in it, and 5.7 s when a node was killed at its peak. All nine attacks had their alert in 14 to 43 s, with exactly their members. Nothing stood in the way of quick alerts at this size.

## On real machines

The event ran for four minutes at full size, with a result every 30 s and a node killed as the raid began. [Where the time goes](where-the-time-goes.md#every-refresh-on-the-400) has every refresh on the 400, and a later run of [all 15 minutes](where-the-time-goes.md#the-whole-event).

| | 400 one-core machines, at 4992a787 | 24 two-core machines, at 2e89b102 |
|---|---|---|
| Sightings taken a second, in millions | 1.9 to 2.3, which is all | 1.3 to 1.5 |
| The slowest relay was behind by | 28 s | 302 s |
| Rejected | None | None |
| Lag before the raid, s | 17.4, 23.6, 30.6 | 20.4, 24.3, 29.2 |
| In it, s | 35.8, 41.9 | 72.7, 102.6 |
| After it, s | 89.2, none, 58.5 | None, none, 56.9 |
| The raid | All 100,000 and nobody else, after 68 s | The same, after 104 s |
| Attacks with an alert within two minutes | 8 of 9, with a median of 59 s | 8 of 9, with a median of 104 s |
| The fullest node | 3.0 of 4 GiB | 7.5 of 8 GiB |

So the answers hold, and the lag does not. These are the seconds that each phase took on the 400, until half of the members had finished it.

| Phase | A steady refresh | The event before the raid | The raid, with the kill |
|---|---|---|---|
| The grace, reading, people and clocks | 7.5 | 6.8 | 12.6 |
| Index, screen and scale | 5.3 | 7.1 | 6.1 |
| Tucker3 | 0.6 | 1.4 | 3.9 |
| Confirming | 2.4 | 11.2 | 7.4 |
| Describing, naming and publishing | 1.2 | 4.2 | 5.8 |
| The lag | 16.9 | 30.6 | 35.8 |
| Its limit, and the rounds | 2.8, 41 | 3.3, 63 | 3.6, 68 |

We had expected the root's Tucker3 to lead. It grew by 3 s, with at most 1.2 s of CPU on one member. **Confirming grew most, and before the raid had come.** The rounds rose from 41 to 63, as they do when the tail is too large for the root and
runs on the seats, and each then waits for the slowest machine again. The median member's CPU in that phase was only 0.2 to 0.3 s. Once a refresh took over 30 s, each began late, and lag added up.

On the 24, the kill cost most. The dead node's mate needed until 41 s to read that seat, and then ran both, so it held 28 s of the remaining 30. Memory was short but enough: six spare seats gave way, and no process was killed.

## Only the close pairs

The first round of joining still took 1.8 s on the saved summary. In an event with 800,000 users, scipy built 9.5 million products of pairs of keywords, and 15,000 were kept. A native loop now adds up one keyword's products at a time, in the same order,
and keeps only the close pairs. Old and new ran in turn three times on a busy machine, and gave the same blocks. Each figure is the best of three calls.

| The root's CPU for all three rounds of joining, s | Before | After |
|---|---|---|
| 800,000 users, with no raid | 1.84, 1.78, 1.66 | 0.71, 0.69, 0.74 |
| 480,000 users, with a raid of 24,000 | 1.01, 1.11, 1.25 | 0.46, 0.49, 0.38 |

It was not run at full size. These were the other options, on the first round of the first summary.

| Option | Outcome |
|---|---|
| Only the upper triangle, with scipy on slices of the columns | It saved at most 30%, and sometimes nothing. |
| Leaving out each keyword's smallest entries, as far as a bound on norms allows | The cosines go down to 0.15, so that would spare under a third of the products. |
| Only the upper triangle in the native loop | A sketch took 0.14 s where scipy took 0.9, so it may halve the loop again. Later rounds ask about only some blocks, so it would need a second way. |

One block of 325 cells in that summary has 273 components, and takes its helper 0.4 s, half of it in the SVDs of varimax. No other share took over 0.02 s.

## Wrong guesses

- **That the hot rooms would fill lanes.** Lanes go by user, so they are as even as before. By the quotas' arithmetic, a slot of 30 s on one of 24 nodes of 8 GiB is charged about 160 MB at the peak, and is assured of 205 MiB. On those nodes nothing was rejected.
- **That the root's tail would choke on the raid's excerpts.** It refuses over 100,000 messages, and the steps then run on the seats. With 16 seats that took 28 hops in place of 20, and it lasts for a quarter hour.
- **That the result would be too large.** The raid adds 1.1 MB.
- **That reading the raid's messages was the dear part.** It led every small profile, and was a twentieth of the time at true size. With 160,000 users Tucker3 took under a second, and we passed over it.
  We did not separate how much of its work comes from the raid's padding and how much from the hot rooms.

## A group that only interim versions have

Such a group raised an alert, and then left the queue after an hour. [Keeping each group's last version](quick-results.md) would keep most versions, and shows a group as it slides out of the horizon.
So only a group with no tile, no long result and no verdict keeps one, which is its fullest. If such groups came in every period, every version would be kept. We have not measured how often they come in real chat.

## What stands in the way

- Joining keywords into blocks is still one core's work, though [quicker](#only-the-close-pairs). The root's helpers could share it, for two more hops.
- Solving the blocks takes each helper about 0.7 s with 25 seats.
- Opening the evidence of 100,000 members took 16 s, and 7 s the second time, for an answer of 22 MB. Its profile is flat.
- A flood that is most of a range is still searched twice.
- On 400 machines, the tail's rounds on the seats cost more than any of these. [The heads](heads.md) have since taken them over.
- The event has not run for its whole 15 minutes.
