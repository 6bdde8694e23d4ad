# Telling groups from crowds

## The problem

The prototype accused 13 innocent sets of people in real chat. A threshold on evidence cannot fix that. In our first run on
it, people addressing one nickname scored 250 powers of ten and the smaller real flood scored 31. Chance is the wrong
rival: the rival is a conversation.

## What separates them

We printed some twenty measures for every candidate, on real chat and on 22 kinds of crowd written to look like groups.

| Rule | Reason | The crowd that forced it |
|---|---|---|
| An edge: few people just below the bar | Interest in a subject fades smoothly | Every topic in real chat; near misses were mostly 1 to 20 times the members |
| Lockstep needs two waves | One event is news | News that some keep mentioning: 218 "members" |
| Regulars must be a minority, or say nothing else | They hear each other | Cheering, chanting, a help desk |
| A steady group needs a script, or words that almost nobody says just once | People share subjects | Slow campaigns, which are 3% of what their members say, had to pass |
| No Zipf slope over 30 or more own words | That is a language | 130 speakers of another language, spread over rooms |
| One text at no set time needs 12 accounts that say nothing else | One person reposts a question under new names | 9 such accounts in real chat |
| Under 8 members with no common times must all be clear cases | A few people can share any phrase | The channel's moderation bots, with one person who paraphrased them |
| Visitors talk less in the room than they act | A second room is still a home | 39 people addressing one name over six hours |

The last rule came from a seed that we had set aside for reporting, so the reported figures use ten new ones.

The moderation bots do run one script, and earlier versions reported them. We gave them up, because that candidate also
held a person.

## Rejected

**Treating keywords that equal a speaker's name as mentions.** A campaign could hide a keyword by registering it as a
nickname. The edge and the regulars' rule do the same job.

**A chi-square score for timing.** It passed five people who addressed one name in three bins (5.6 sigmas). With counts
this small its tail is far too light. We use the likelihood ratio, less its expected value.

**The share of all members' messages that are acts.** One talkative member dragged 40 silent accounts down to 0.36. We
average each member's own share.

## Result

On ten new seeds, with all 22 crowds at once in real and in generated chat, no crowd was reported. Nor was anything but
the floods in 37 single days of real chat as one room, or in 16 random samples of its rooms. All of that is one channel's
logs, and the rules were chosen while looking at them. Another community may hold a crowd that we have not met.
