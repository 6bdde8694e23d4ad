# The search by facts

## The problem

Release 0.6.0 finds scripts. On a generator of 25 attacks that moderators meet, its mean member F1 was 0.51, and it scored 0 on spam in which each account has its own link, on picture scams, join floods and
gibberish. A throwaway prototype in one process had reached 0.84 by making facts keywords. It remained to do that across seats, in the rounds that a refresh already has, and without fitting it to that generator.

We therefore wrote a second generator, `training/facts.py`, with 16 attacks and 15 innocent twins whose sizes and paces are drawn. It was written after the first version, by the same author, and its twins were
chosen to break that version. All labels are model-labelled. All figures are from central runs on four shared cores, and teams of 2 to 9 seats gave the same groups in the tests.

## How it travels

| Option | For | Against | Fate |
|---|---|---|---|
| Write facts into the text | No new code | It gave 0.57 in the prototype's trial, and lost kinds that had been found. | Not built |
| Rounds of its own, after the groups | Simple | Four more waits for the slowest lane | What happens when no round is offered |
| Pass riders down through each step | Explicit | Seven signatures change, and a flood's thinned search takes other paths. | Not built |
| A passenger on the team | The search is one generator that yields rounds. `ask`, `shared` and `propose` take along whatever waits. | A reader must know that it is there. | **Chosen** |

It needs two keyed sums, the summary and one shared round, which are the screen, the scale, the summary and the first matching. Its groups climb right behind the others. A test holds that the longest chain of hops is the same with and without it.

A person's facts are a row of the tensor apart from their words. In one row, a fact would have joined blocks of words and moved the candidates that the judge was fitted on. The result's `fit` is still that of the words.

| One seat, least of five runs | Messages | Reading facts, ms | The search, ms | The whole analysis, ms |
|---|---|---|---|---|
| Generated, with no facts | 121,000 | 4 | 13 | 903 |
| The same with `created` and a tag on every message | 121,000 | 11 | 63 | 1,200 |
| 25 attacks, with joins | 53,000 | 4 | 68 | 1,991 |

That seat was a team of one, so its times include the reducers' and the root's work. We did not measure the lag of a cluster with facts.

## What each change gained

These are eight development seeds of the first generator, with 11,700 users.

| Version | Mean F1 |
|---|---|
| Before, on four of the seeds | 0.52 |
| The search by facts | 0.79 |
| Also seeding the search by words with each surge, so that the judge sees it whole | 0.79, with one more innocent group and a larger one. Dropped. |
| Joining a flood's spellings when they come in step | 0.81 |
| A cohort takes in its slices | 0.01 more, on the four seeds that we ran, and nearly no fragments |
| Counting lone accounts as groups | 0.07 more, on two seeds. Dropped. |

Lone accounts are no groups because a third generator plants one as a decoy, and a network's own services do the same. A group raises `group.new`, which may ban.

Ten further seeds then gave 0.81, and five of them gave 0.79 among 100,000 users. After the changes below, ten more gave 0.82 and 0.81. The spread between seeds is mostly whether the generator made an attack's accounts in one hour.
On 118 new scenes of `training/`, an early version took F1 from 0.908 to 0.910 with the same 33 bystanders, and added two innocent groups, which we mended. Nine periods of campaigns and crowds lost nothing against 0.6.0, and nor did two runs of days.
A generated live event of 100,000 users had its 67 groups, no innocent group, no cohort and no surge of arrivals. We did not run 2,000,000.

## What Tucker3 adds

Next to nothing that we could measure. In 90 scenes, taking each screened cell as a seed gave the same counts for every attack. The screen does the work, since a pair of facts that passes it is already nearly a cohort.
The decomposition unites cells that have the same people, such as a batch's overlapping hours, so fewer seeds are confirmed.

It also did harm once. A seed was the people with its component's strongest keyword, as it is for words, and that cut a batch of 30 into 23 and 7 at the turn of an hour. A seed of facts now takes anybody who scores on its component.

## What the likelihood ratio adds

Among 3,000 users it added nothing: taking everybody in a cell gave the same four bystanders, and found four more attacks in 90 scenes. It matters where a cell has many people by chance. This is ten batches of 30 roaming accounts, from 2 to 80 days old, among 20,000 users.

| Members | Found, of 300 | Bystanders |
|---|---|---|
| Everybody in the cell | 240 | 19 |
| Odds of 20 | 150 | 9 |
| Odds of 100 | 60 | 2 |

We chose 100, since groups lead to bans. It cost the first generator under 0.001. It cost small cohorts their members at first, because half a stranger was allowed for where none was seen: puppets of one network fell from 28 runs of 30 to 13.
With a fifth of a stranger they are found in all 30.

**It cannot replace the rules for quoters.** We tried one ratio over seven traits of each sender, such as adding words and being at home in the room, learned from the raid's core. It failed 23 of the 87 cases for a period that the rules pass.
Nearly all were raiders who pad their text, and who are told from quoters only by what several of them do together. Its rates for quoters were set by hand and not fitted, so a better one may exist. Nothing was deleted.

**We did not refit the judge.** Cohorts do not pass through it, and its candidates and features are as they were, so a refit had nothing new to learn from. Facts as its features remain untried.

## Twins that broke a version

| Crowd | What happened | The rule now |
|---|---|---|
| A class that signed up together | A group in 4 runs of 9, when it met near the range's end | Fewer than 50 people of one batch and one network need a manner too. |
| Bouncers that return after a netsplit | Their three or four hosts were a pool, in 2 runs of 9. | A pool counts only people who joined one room. |
| Talkers in chat that was squeezed in time, and a bridge without `via` | A burst of sweeps, in 2 scenes of 118 and in 22 runs of 30 | A burst of sweeps is no sign, and a burst of tours needs people who do not chat. |
| People who show their own `/about` page | Eight of them shared a shape, in up to 3 runs of 30. | Pages that every site has are no shape. |
| Well-wishers who all say a rare name | The search by words reported 11 of 60 such bursts, friendly or not. | They are a visit, as below. |
| Ordinary rooms | Real chat gave ten surges of 8 to 13 people in each period. | A surge with nothing else in common needs 20. |

We also guarded against some that we only reasoned about. An audience from one country shares its providers, so a pool must hold nine tenths of a burst. People who follow an invitation sign up on their way in, so a new account must be three minutes old.
A great event may bring back hundreds who signed up at the last one, so a batch must be half of its burst.

### Scenes that were written apart

A later check had 35 scenes over the #ubuntu logs, which were written without reading either generator. Of their 25 innocent crowds, 13 were cohorts, and four of five attacks took in the innocent people who were put beside them. These were mended.

| Scene | What happened | The rule now |
|---|---|---|
| A company of 200 that meets from its office | A group, since the rule for classes ended at 50 | It has no bound. A join flood from one batch and one network is therefore only a surge. |
| A class whose campus is 40% of the network | A group, since so common a tag was not the cohort's | Any origin that most of them share will do. |
| A bridge that copies each line to four rooms | A burst of tours | Nobody tours over a bridge. |
| Gateways that return to several rooms | A group in a query of one, which cannot see their other joins | That sign needs every room. |
| Three askers on the network of 60 sweepers, or with another site's link that is as long as 40 spammers' | All were members. A kind counts once, so roaming stood in for sweeping, and a shape on any site for that on one. | The broader fact is dropped where a narrower has four fifths of its holders. |
| 30 accounts that join 3,000 rooms each | 14 s and 1.5 GB under a profiler, mostly in Tucker3's blocks, and no group | An account keeps 16 facts of a kind: 1.3 s, 42 MB, and one group. |

These changed no figure in eight seeds of the first generator or twelve of the second. Those eight gave a mean F1 of 0.79. The other ten crowds, and moderators who do what a raid does, were still reported.

### What tells the rest from their attacks

Five of those scenes stayed as tests that were expected to fail. We looked in each for something that the records show and that an attack of its kind does not share.

| Crowd | What differs | The rule now | Cohorts in 30 scenes, before and after |
|---|---|---|---|
| A class that signed up together and joins from home | People take a while to follow an announcement. | The burst must be sudden. | 29, 2 |
| An audience on three to six providers | The same | The same | 29, 4 |
| A class that each posts a line | A raid has a target. | It must be sudden, or share a word in sentences of their own. | 21, 3 |
| An office that posts in two rooms | It has a room of its own, and puppets scatter. | Roaming does not count where four fifths share a room. | 29, 0 |
| A class that does so | The same | The same | 28, 0 |
| People who each forward a picture to between two and five rooms | Only how many rooms | A swept picture needs four rooms, not three. | 19, 11 |
| A class that greets one person | Nothing | It is a limit. | 28, 27 |

Those scenes had new seeds, drawn sizes, and a median wait of 10 to 90 s, over generated chat, #ubuntu and Gitter. We wrote them knowing the rules. The line for pictures only moves the twin, and no generator has an attack on just three rooms, so its cost is not measured.
For links' shapes the same line cost one kind of attack 0.06 of F1, and a new upload for each room is no forward, so they keep three.

| Option, on 20 new seeds of the first generator | Mean F1 | Innocent groups | Bystanders |
|---|---|---|---|
| Before | 0.815 | 33 | 6 |
| Every burst of an old batch is a surge | 0.773 | 33 | 6 |
| Only a sudden one is a group | 0.782 | 33 | 6 |
| **A sudden one, or one with a target** | 0.815 | 33 | 6 |

The target is 0.80, so the class that greets one person is still reported. It gives the very records of a raid in varied words, and making both a surge costs 0.033. Those 33 innocent groups are staff notices and friendly raids that share their words.
In the second generator, the cost was the slow join floods: 3 of 30 from a batch and 10 of 30 through proxies became surges.

Suddenness is not the burst's length, since one stray arrival adds a tick to that. It is the square of its arrivals over the sum of each tick's square, which is how many ticks an even burst would take. Beyond the first tick, we tried 20 s and 25 s.
With 20 s, 5 of the first three rows' 90 crowds were cohorts and 42 of 60 floods were, and a cluster test's flood of 406 accounts in 33 s was only a surge. With 25 s those are 9 and 47, and a flood of half a minute is sudden however it falls on the ticks. We took 25.

A moderator who follows a raid is a limit too. They come to the same rooms in the same seconds and chat in none. In the test they repeat one line where the raid varies its own, but a raid's account may do that as well, and a moderator need not.

## Partly filled ranges

While a backlog comes in, a range has some people's records for all of its time, and everybody's for a part. Every large room then had a burst in that part. Only the first and last message's time were allowed for, and one late record undid that.
We cut ordinary chat in ten ways, by time and by sender, with 1,000 to 20,000 users.

| What else a burst is compared with | Surges in 100 cut ranges of generated chat | Fate |
|---|---|---|
| Nothing | 753, on other seeds | |
| The network's messages in each tick | | Not built. A flood would make itself usual. |
| The same with one vote for each room, and more arrivals allowed for where it rises | 37 | People are cut and not messages, and a talk that is cut short looks like passing by. |
| The same, allowing for talks that are cut short | 66 to 140 | What is allowed for at a rise is missing after it. |
| **All rooms' arrivals of the same series, with one vote for each room** | 2, and 2 on those other seeds | It needs no model of either effect. |
| The same, but only where it says 1.5 times what the clock does | 4 | A stretch could take in empty ticks to get under that. |

The clock still counts, and the larger usual number is taken, so no stretch stands out by the fill alone. In 30 cut ranges of Gitter, surges fell from 74 to 5, and three whole ranges had one between them.
The owner of a room's keys needs the fill in the round that adds it up. So each seat sends its 180 sums along with its keys, and there is no further round.

The fill is noisy where there are few rooms, which costs bursts that were barely clear. In 15 development seeds, two raids and one flood of gibberish were lost, each of 21 to 26 accounts. In 30 other seeds no group was lost, and the first generator's mean F1 moved by under 0.001 with 11,700 users.
Among 100,000 users, one raid of 13 accounts was lost in six seeds, which took F1 from 0.860 to 0.854.
A query of one room has no other rooms to go by, and nor does it help if only a few rooms are cut. A raid gives the same records there.

## Onlookers

Five onlookers who sent one sentence could be taken for a raid's line. We expected the cause in the rule that unites lines. But eight strangers who each asked "hello, can somebody help me" got 0.91 with no raid at all.
Now that there are surges, such a *visit* has somewhere to go. Strangers who each post once in one room, and share only a short everyday line or a name, get at most 0.5 and are no line of a raid. No campaign of the 118 scenes was lost by the rule for lines.
Those who paste a longer sentence still give the same records as a flood, which is now listed as a limit.

## No history of accounts

Most people who look like strangers in a quarter hour have been in that room before. But no rule here asks who is a stranger: a burst is measured against its own room's arrivals in the same range. So we keep no history, and `verify` needs none.
We did not measure what one would add.

## Afterwards

Cohorts were groups throughout this entry. Before the release they [became surges](facts-accuse-nobody.md), and long ranges stopped searching facts.
