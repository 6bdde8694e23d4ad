# A verdict that takes in newcomers

## The problem

In a week's trial, a raid was ruled `coordinated` at 8 accounts and grew to 100, and the ban tool heard of 8. A verdict covers only those who were shown, which is what
keeps strangers from inheriting one. To go on covering means bans that no human sees, so the question was how to make a wrong one impossible, and not only rare.

## Who is taken

The detector's word is needed, but is not enough. It leaves out most quoters, but a regular who pastes a raid's text as often as the raiders do is a member. In the tests' scenes, so are people who add a word to
one post of eight. Its judgment also rests on one range, in which a regular may have been silent.

So a second test reads each candidate's messages, and it lists what is allowed. Every retained message of theirs in the raid's rooms must be the script. That one rule covers regulars, people who add words in the same message, and people who add them in
the next. It needs no threshold for "regular", and no memory: somebody who has failed it fails again in every later range, on any node.

These were weighed, and not built:

| Option | Against it |
|---|---|
| Take every new member | It takes the regular who pastes. |
| Compare with the group's keywords | They are the strongest 20, so they show neither a whole text nor what was added to it. |
| Allow as many other words as the core adds | Where raiders pad with a random word, "scam" is such a word. Those raids are refused, and go on needing an analyst. Only numbers and a site's pages may vary. |
| Allow any of the script's words | "This is not a scam" holds "this is a scam". Where the core keeps to a few lines, a post must be one of them. |
| Learn the script anew from each version | Newcomers would teach it, so it could drift. It is learnt once, from those whom the analyst saw, and is stored in the verdict's entry as hashes. |
| Only the group with the ruled id | Ids follow members, so a second wave of new accounts has another. A group that an analyst has made is in no version at all. |

A raid that rotates five wordings around one link has no word that a quarter of eight members posted, so the first form refused it. A whole line that two ruled members posted now counts too, unless it only adds to another.

The first form also let another group match by a site whose pages the core varied. A raid of links to a video site would then have taken in fans who shared any video. We found that by reading. Another group now needs the very link, or three words.

A stranger who pastes the text and comments on it five seconds later has, one time in six, a 30 s result between the two. So a single post in a range's last 15 s waits for the next range. Where ranges do not overlap it was at first taken at once, which banned that stranger under the default settings. Its own version is now gone through again after the next. The 15 s were chosen, and not fitted. They [proved too short](bugs/a-verdict-took-in-somebody-who-warned.md), and are now five minutes.

## Once, whoever dies

The duty keeps no place in the ledger. An addition is planned on the log as it then is, and is written with its event by the log's compare-and-swap, which also checks the allowlist's revision. A second node finds those people covered, and writes nothing.
A node that takes over goes through the versions again. The fold itself refuses anybody who is spared or was let go, and any addition past the cap, so a bug in the duty cannot make those bans either.

The event is an ordinary `verdict.given` with the whole list. A kind of its own would be smaller, but every ban tool that exists would have missed it.

A restore writes to the log only if decisions may have been lost, so its entry could not be what ends an intake. Every restore and recovery skips some versions' numbers, and the terms note the last skip.

## Letting go

"A reissue releases those whom it drops" is not enough with quick results, since most newcomers come from interim versions, which are never reissued. So each lasting version also has the test made again, for the newcomers of the time that it overlaps, with the late records.
Only messages from before their addition count there. Otherwise a raider could be released by saying hello.
That bound was at first the end of the range, and [banned somebody who warned](bugs/a-verdict-took-in-somebody-who-warned.md). It is now all that was sealed at the addition, or five minutes from their first post if that is later.
That first missed three things, which a second reader found. Late chat from an earlier range left a regular banned, since only that range was reissued. The second test did not know the group's busiest rooms, which the entry now keeps.
And a late alias to an allowlisted name released nobody. Each addition's people are now read again after a reissue of any earlier range. That is one search for each addition, so it comes last and gives way to a new version. Its cost was not measured.

Somebody who is let go is never taken again by that verdict, or two ranges that disagree would ban and release them in turn. An undo does not bring newcomers back either, since a reissue may have dropped them while another verdict stood.

A case for each addition would use up a group's 20 in ten minutes. Each addition has one at once, for appeals, and it replaces those of the same half horizon whose newcomers it has too.

## On a live cluster

`LIVE_RAID=1 pytest -s tests/casework/verdicts/test_live_raid.py` ran once, with four nodes on two busy cores and a result every 30 s. A hundred accounts arrived over five minutes among 2,000 others, and 30 regulars quoted them, a third of those word for word.
The node that takes newcomers in was killed halfway. That run came before the wait for a comment, which holds back those whose first post is in a range's last 7 s.

| | |
|---|---|
| Ruled on, at the first alert | 5 accounts, 18 s after the first line |
| Additions, events and calls | 10, 10 and 10 |
| From a newcomer's first line to the receiver | 20 s at the median, and 33 s at worst |
| Regulars in the last result's groups | 8 |
| The receiver held | All 100 raiders, and nobody else |

Thirty-one of the ban lists that eight seeds of whole nodes read had newcomers, and no seed had a violation. Their model does not know whom a verdict takes, but only whom it never may.

## A raid of 100,000

One node ran on a replay clock, with two cores of a machine that had about twice as many busy processes as cores. Each account posted twice in a period. Each column is one run, and the first also shared
its cores with the live cluster above, so the gains are overstated.

| Seconds | At first | Now |
|---|---|---|
| From the result to taking in 99,960 newcomers | 69 | 25 |
| From then to the receiver | 3.9 | 2.0 |
| Two more newcomers in the next period, and then their event | 12.6 and 9.6 | 9.3 and 4.7 |
| Taking them all back, and then its event | 2.3 and 1.6 | 1.5 and 1.1 |
| An analyst's verdict on all 100,000: its answer, and its event | 10.3 and 9.0 | 3.4 and 5.8 |
| The ban list | 1.6 to 4.0 | 1.3 to 2.4 |
| One release, and its event | 0.02, and about 10 | 0.02, and about 8 |

The verdict's answer used to wait for its case, which it no longer does for so large a group.

The first addition took 69 s, and half of the node's samples were in the row index. A search for 2,000 names decoded a bucket once for each name, and every lane looked up all of them. It now decodes each bucket once, and a lane looks up only its own names.

With no cluster, `python -m benchmarks.decisions --decisions 20` took 3.5 s for a verdict on 100,000 people, 3.0 s to give it again and 3.3 s for its event. Short ways for people who have had one name made those 2.4, 2.2 and 2.1 s. What is left is
about 20 µs of Python for each person, spread over a dozen functions. The event is the weak point: it has the whole list, so two more newcomers cost as much as the first 100,000. We did not try this on many nodes, or with a day of messages retained.

## The queue

A sample line could have been stored in the group's record, and would then cost nothing to show. But erasure and expiry would have had one more place to reach, and the record outlasts the messages by months. It is read from three members' messages instead, and only when it is asked for.

A dry run reads messages as a rule does, since keywords alone would call a crowd hidden whose phishers would have brought it back. Where they have expired it goes by keywords, which errs towards a warning.
