# A member has evidence of their own

## The problem

Groups lead to bans, and 0.4.0 put harmless people into them in four ways.

- In a quiet quarter hour, people joined a spam crew for saying "with" (3 scenes of 120, with up to 12 of 31 members innocent).
- Beside a botnet that wrote six sevenths of the messages, people who drew their words at random were reported in 7 scenes of 8.
- People who were merely present at the same times were `timing` groups: after a mass change of names, and dozens of times in three days.
- A scam crew and a study group were one group, because both texts held "join".

Member F1 hid all of this. A dozen bystanders in one scene of forty move its mean by 0.002. So we now count bystanders: members of a
reported group who are in no campaign. `tests/support/bystanders.py` draws chat in which everybody is independent, so that each one is a fault.

The tables use development seeds and the old judge unless they say otherwise. "Scenes" are 200 of `training/`, with 2,011 campaigns.

## Common words

**The cause was a circle.** A word's usual rate was measured outside the candidate's acts. Confirming also follows "everybody who says
this script's name", and takes any word for a name if the script makes a tenth of its uses. Once that candidate held everybody who
said "with", nobody outside it did. The word then counted as the rarest there is, got the bonus for an anchor, and proved each of them a member.

An act is now *lone* if one word is all that marks it out and its sender mostly says other things. The last round counts lone acts as
ordinary talk, and gives no bonus to a plain word. If any of the group's words occurs in ordinary talk, a member needs log(users) nats.
The old bar was log(users / members), or half of that for several acts, at which the weakest member is as likely as not a bystander.
The earlier rounds stay generous, because that is how a campaign's roles find each other.

Words are counted on a sample of 100 to 200 members, which would miss 33 bystanders among 20,000 bots. So the number of lone acts is
counted exactly, and shared out over the words by the sample.

| Step | F1 of the scenes | Bystanders in their campaigns' groups | Quiet quarter hours with a bystander, of 120 |
|---|---|---|---|
| 0.4.0 | 0.907 | 382 | 3 |
| Lone acts and the higher bar, with the pace below | 0.901 | 117 | 0 |
| With the list of words, the second search and stricter joins | 0.900 | 95 | |
| With names that accounts come only to say, and the joins by chance below | 0.901 | 106 | |

The bystanders that remain there include people who quote a lure, and the authors of lines that bots copy.

**We first held that one mention of one word is never enough.** That lost every campaign of fresh accounts that each drop a name once in a
sentence of their own. What sets those apart is who says the word. An ordinary word is mostly said by talkers, since they say most of
everything. So lone acts are believed when most come from accounts with one or two messages, four standard deviations more than the range has.

That still lost four of the ten accounts of a real one-word flood, which we saw only in the last check: four are too few to be
significant. So a rare name is also enough where the other members say nothing else. Talkers are shut out of such a group anyway.

**The higher bar was first for every group.** It dropped a member with 121 messages whose one act held two coined words. Where all of a
group's words are rare there is hardly anybody to accuse, so the old bar stays for those.

## Floods

A flood dilutes everything that the detector measures against: each word's rate, each bin's share, the mean length, and the rooms' habits.
Ordinary words burst in every bin in which the flood rests. The false groups were mostly "everybody who says this one word".

| Option | Outcome |
|---|---|
| Leave copied texts out of the totals | Not built. One random word in each message defeats it, and the screen needs the totals before copies are known. |
| Count as ordinary what no candidate explains, and send that with each round | Not built. The totals are cheap, but each word's uses would have to be counted again on every seat. The screen and the judge's features would stay diluted. |
| Set the flood aside, and search the rest as a range of its own | Kept. Scenes with bystanders fell from 7 of 8 to none. A group beside the flood gets the very score that it has without it. |

The second search costs as many round trips as the first, but only when groups and scripted crowds send 40% of the messages. On one core
it took those 8 scenes from 23 s to 27 s. A large network's refresh does not come near that share. Groups with under a tenth of the
largest one's acts are found again in the second search, so that they too are judged against ordinary talk.

## Being there at the same time

The test for `timing` groups assumed that a user's messages spread over the whole range, but people talk in spells.

| Step | Effect |
|---|---|
| Weigh each moment against the user's own pace within 1, 2 and 5 bins of it | False timing groups in 84 scenes fell from 15 to 0. F1 of true ones fell from 0.785 to 0.772. |
| Take one standard deviation off the messages nearby | The highest of three paces had been too high for talkers by chance. F1 rose to 0.783. |

The pace is measured against the team's bins. A seat's own counts by tick would have been finer, and would have made the groups depend on the split.

**That left a second fault, which we found only by planting it.** Over days a tick lasts minutes. Twenty people who turned up in the same
five or ten minutes, twelve times, were a timing group in 11 scenes of 20. Having no timing search in such ranges would lose a crew that acts in the
same second every few hours. So each message is also a point on a dial that goes round in two minutes, and the points are added up by tick. That is
two more integers for each tick, and no round. A wave within seconds adds up to a long arrow, and one of minutes cancels.

| Test of the dial | Gatherings reported, in 80 scenes | F1 of 60 true crews |
|---|---|---|
| None (0.4.0) | 11 in the first 20 | 0.925 |
| Over the moments' own ticks, at 0.15 | 9 | 0.925 |
| With the ticks on each side, at 0.3 | 0 | 0.925 |

The moments' own ticks were too few: a part of the gathering always happens to fit them.

## Joining groups

In the scene with the study group, nobody else says "join". No count in that range can tell it from a coined name, and a few hundred
real messages lack most everyday words too. So two rules use knowledge from outside the range. A word never joins groups that link to
different sites. And a word on a list of about 11,000 everyday English words never joins any, nor is it followed as a script's name.
We took SCOWL's two smallest sizes. A list fitted on our real chat would be about Ubuntu and JavaScript.
In any language, a joining word must also be in at most one other message in a thousand. Half of the test scenes are in a language that the list lacks.

Counting the groups that held two crews then showed three more ways:

- Two crews that sprayed the same rooms at one time "toured together". They must now meet 3.5 standard deviations more often than the rooms' sizes explain.
- A candidate that held two scripts by the word "our" outranked both. It now gives way to them unless it has a rare name.
- Any two links to `t.me` or `bit.ly` were one site. We found this one by reading the code.

In 100 quiet scenes over real chat, the first two took joined crews from 4 to 0. The price of all the stricter joins is that the 200 scenes have
71 fragments where they had 57. A campaign in two groups hides nobody, and a verdict on one links no strangers.

## The result

The judge was fitted again, since the last round changes what it sees. These seeds were not used in development, except that the second
generator's showed the one-word flood above. The fit and `training.validate` were made just before that last change.

| | 0.4.0 | Now, with the old judge | Now |
|---|---|---|---|
| `training.validate`, kinds in the fit: F1; innocent groups a run | 0.889; 0.13 | 0.890; 0.14 | 0.891; 0.12 |
| The same, kinds left out | 0.836; 0.95 | | 0.838; 0.94 |
| The default preset's F1 | 0.999 | | 0.999 |
| A second generator over real chat, 12 runs: F1; innocent groups | 1.000; 0 | | 1.000; 0 |

## What that left

Campaigns with no keywords fell from 0.74 to 0.69. One run of the second generator had a new group with six bystanders. A common word of another
language still joined two crews in 1 scene of 400. The changes below needed no new fit of the judge.

### Copied and quoted lines

We listed every bystander in the 200 scenes, with their messages. There were 119, and most had quoted a campaign or written a line that it copied.
The rule against talkers with one act missed them. An author often has a second message on the same subject. And where two
versions of a group differed by a bystander, the one with more acts won. So the new rule acts after the choice: each seat compares its
members with the group as it was judged, which needs no round. We tried the rules on saved groups, also in 100 scenes whose campaigns all copy a line.

| Rule, by itself | Bystanders | True members lost | Bystanders beside copied lines |
|---|---|---|---|
| None | 119 | | 143 |
| Quotations are no acts, unless the group quotes | 74 | 0 | 129 |
| Among accounts that say nothing else, a talker needs two full acts | 100 | 8 | 72 |
| The same among accounts with up to three other lines | 101 | 15 | 80 |
| A member needs one act with 30% of the script (not kept) | 110 | 0 | 143 |
| The first three together, with half of a member's acts | 56 | 14 | 42 |
| The same with all of a member's acts, full or not (not kept) | 56 | 128 | 46 |

An author who says nothing else sends just what a bot does, and stays. Leaving out whoever sent a text first would cost every flood its first account.

The six bystanders had another cause. Thirteen bots' padding held a file's path that the six had also written, and the judge accepted that candidate for the
bots' links. Its members were 68% in a better group, just under the 70% that makes a repeat. Now the seats also count the acts that two candidates
share, and one with over half of its acts in better groups is dropped. A flood beside a group, and the lines of a playbook, had to be excepted.

### Common words in any language

That a range lacks a word shows nothing if it has little talk in that language. The script's other words say how much it has. We drew 300 scenes in which two
foreign scripts share an everyday word, and 50 with campaigns whose roles share only a name.

| A name is this much rarer than | Scenes with joined crews | F1 of roles |
|---|---|---|
| No rule | 100 | 0.834 |
| The script's median word, 20 times | 28 | 0.831 |
| Its median word, 100 times | 16 | 0.812 |
| Its commonest quarter, 100 times | 23 | 0.831 |
| Its commonest quarter, 300 times | 16 | 0.831 |
| The same, and a blend gives way if it keeps under half of a part's fixed words | 2 | 0.832 |

The last step was for scripts that share several small words. Its first form counted any shared words of the part, and lost a spun campaign of 480 accounts.
Five roles in wholly coined words then came apart, so a word that is all that four texts share is a name too. On 300 new seeds the joins fell
from 97 to 4, which we did not examine.

### Campaigns with no keywords

In 500 such campaigns, the whole loss was in the 29 whose waves the generator stretches to many minutes or hours. Their F1 fell from 0.48 to 0.07, and the other kinds did not move.
People who merely keep the same hours go to their own rooms, so a crew that acts in four rooms each need not share seconds. That gave 0.23, and 0.750 over all
against 0.4.0's 0.763. Those that keep to their rooms look like a gathering, and are meant to be missed. Bystanders in these groups fell from 0.4.0's 165 to 42.

### All together

| | 0.4.0 | Before | After |
|---|---|---|---|
| The 200 scenes: F1; bystanders | 0.907; 382 | 0.905; 119 | 0.905; 30 |
| The test scenes of `training.validate`, with the shipped judge: F1; innocent groups a run | 0.889; 0.13 | 0.891; 0.12 | 0.895; 0.12 |
| Their campaigns with no keywords | 0.74 | 0.69 | 0.71 |
| The second generator, 30 new runs: F1; bystanders; innocent groups | 0.996; 161; 2 | | 0.996; 0; 0 |
| A seat of 15,000 users, least of 12 replays on a busy machine | | 793 ms | 761 ms |

The fits that leave out each kind were not made again.

## Loan words

"Gratis Skins und Kisten abholen" and "Billige Follower und Likes kaufen" were still one group. A script passed for English if a quarter of its
words were on the list, and then any unlisted word was a name. One such script was enough to join the other. We had wrongly taken the fault for rare.

We wrote 64 adverts in 16 languages, with loan words and brands (`tests/detector/adverts.toml`), and held out eight languages until the rule was chosen.
Each half gives 176 scenes of two to four crews. The last two columns are from 200 test scenes of `training`.

| Each step adds to the last | Scenes with joined crews | F1 | F1 of roles |
|---|---|---|---|
| Before | 158 | 0.900 | 0.804 |
| A script is English at 70%, loans count as no talk, and each group must show the word to be rare | 9 | | |
| It is English at 60%, but needs a word of English grammar | | 0.899 | 0.742 |
| With such a word, its English words count as talk again | | 0.900 | 0.766 |
| A blend with no name gives way to a part of any size | 0 | 0.899 | 0.766 |

The held-out half fell from 144 to 0. No share alone will do: in "Nieuwe crypto tips voor beginners", three of the four words around "voor" are listed.
In the first 58 scenes, shares of 30%, 70% and 90% gave roles 0.82, 0.75 and 0.67. The last step is for five crews or more, each of which was too small a part to
count against the blend. "To", "is" and "it" cannot serve as grammar, because they are the same keywords as 10, 15 and 17.

The price is that the 200 scenes have 75 fragments of campaigns, where they had 59. Innocent groups stayed at 26. Long ranges now use the same rule, unless
two crews share over three quarters of their scripts. F1 did not move on the six presets (3 seeds), on the second generator (10 runs, 0.996), or on days of chat (2 runs, 0.879).

Three kinds of join remained. Texts that share most of their words look like one spun script. A foreign word in English
sentences looks like a name. And five long texts that share only "und" look like five roles in coined words. Word lists for other languages could
part the last two, and we did not try them.

## No plain word joins two crews

"Get your free skins today, quorvex" and "Get your free skins today, kostenlos" give the same counts, in a range of any size. So
every rule above was a guess, and each had left a new kind of join. We deleted them all: the list of English grammar, the share of
listed words, the 300 times and the four texts.

| Option | Outcome |
|---|---|
| A name must be far rarer in the range than the words around it | This was the rule so far. It passes a foreign word in English sentences. |
| Frequency lists for some 40 languages | Not built. It would keep the roles together, but moves the same fault to the next language. |
| Only links, sites, routes, shared accounts and one script join crews | Kept. |

One script means three quarters of each text, or all of it but one word. Three things carry that out. An act must hold three quarters of its group's
fixed words, so two crews no longer drift into one candidate. A shared name no longer stops a candidate from being parted, unless its accounts send both sides'
texts. And a crew that has words of its own, and sends none of a larger candidate's other texts, is reported before that candidate.

These are 200 new scenes of `training` and 15 runs of the second generator.

| Each step adds to the last | F1 | F1 of roles | Fragments | F1 on the second generator |
|---|---|---|---|---|
| Before | 0.903 | 0.74 | 78 | 0.996 |
| Names join no groups | 0.898 | 0.61 | 127 | 0.992 |
| The three rules, in their first form | 0.895 | 0.60 | 143 | 0.995 |
| A crew's own words must be missing from the rest beyond chance, and it takes the larger candidate's rank | 0.897 | 0.60 | 130 | 0.996 |

The first form sent the larger candidate to the back. A poor version with eight bystanders then outranked it. It also let five copies of one sentence
hide a hundred accounts that drop the name in sentences of their own. Now those stand as a group, without the five.

We drew 300 scenes of two to five crews, with 6 to 100 accounts each, whose texts share one to four unknown words. No group held two crews, and 889 of the 892 crews were
reported exactly. The price is that a campaign whose roles share only a name is now several groups.

Two of the other expected failures were wrong answers as well. A talker who kept 9 of a timing group's 14 moments had 7.0 nats against a bar of 6.9. Raising the bar
to log(users) for everybody lost talkers who kept every moment, and raising it in every round lost a faint group. So it applies in the last round, to those who miss more moments than members do.
And somebody whose acts fitted both of two
parted crews was in both. They are now in neither.

`training.validate` then gave 0.887 and 0.12 innocent groups a run for kinds in the fit, and 0.828 and 1.00 for kinds left out. That run also had the screen that works ahead, and bounded matching.

## Those who repeat a trend

An independent test found that a new word in 600 short lines, from 8,000 users at random, gave a group of the 15 to 30 who had said it twice. That was 3 to 5 innocent groups in each of ten
scenes, where release 0.4.0 had none. The judge sees only the members, and they were chosen for repeating it. So a candidate with one plain word, most of whose uses are other people's, is now dropped if
its members' pairs of uses are no more than chance gives. At first I spared candidates with waves, but 2 of 150 such crowds had those by chance too.

## Remarks on a link

We listed every bystander in 200 test scenes of `training.validate`. There were 87, in 22 scenes, so the 30 above had come from tuning.
The cause that was in most scenes was a reply which repeats a campaign's bare link in a sentence of its own. The rule against talkers
missed it, because those campaigns' accounts talk too. We tried rules on the saved groups of 500 other scenes, whose groups with keywords
had about 157,000 true members and 51 bystanders.

| A member is left out if in every act | Bystanders left out | True members lost |
|---|---|---|
| Keywords have under a third of their usual share of the words | 14 | 52 |
| They have under half of it, in a group whose acts are 70% keywords (kept) | 11 | 0 |
| The same, only for members with one or two acts | 6 | 0 |
| There is under 30% of the group's distinctive words, and the member says other things | 11 | 13 |

On 400 new scenes, the kept rule left out 9 of 86 bystanders and none of 110,000 true members. These counts are by part of a group. The rule needs no round.

Most bystanders remain, for several causes. Some wrote a line that bots copy, some talk to a person whom a crew mentions in every
post, and some spoke in a timing group's moments by chance. We found no one rule for them, and did not run `training.validate` again.
