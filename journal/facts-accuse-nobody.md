# Facts accuse nobody

## The problem

[The search by facts](search-by-facts.md) made groups of accounts that share a pair of facts. A group raises `group.new`, and may lead to a ban. Of 25 innocent crowds that were written apart from it, 13 were groups.
Two rounds of mending each added a rule for the scenes that had failed, and the last scenes were listed as limits. Release 0.6.0 had left all those people alone.

## Which signs are safe

We asked of each of the screen's sixteen signs whether ordinary people could give it, and wrote such a crowd. Every one of the sixteen was a group at the first try.

| Sign | Innocent people who give it |
|---|---|
| A picture or a link's shape, in several rooms within seconds | Those who forward a poster, or share an upload |
| The same at a person's pace | Those who look for a lost dog, or show their entries to a contest |
| A batch with a manner | A class on a treasure hunt, and early members who look into two rooms |
| A network with a manner | A help desk |
| A batch with a picture | Graduates who post their class photo |
| A burst of noise | Players who swap codes twice |
| A burst of tours | A guided tour |
| A burst from an old batch | A class that comes at the bell, or greets one person |
| A burst from a new batch | Buyers who signed up, and wait for a sale |
| A burst from a few networks | People whom gateways bring back to one room |

We wrote these knowing the rules, and their labels are model-labelled. They show that a twin exists, and not how often it occurs.

## Options

The figures are from six new seeds of the generator with 25 attacks, among 11,700 users.

| Option | Mean F1 of the groups | With the surges | Fate |
|---|---|---|---|
| Release 0.6.0 | 0.519 | | |
| Cohorts are groups | 0.794 | 0.936 | It accuses all sixteen twins. |
| More excuses, or higher thresholds | | | Not built. The last two rounds did that, and each only moved the twin. |
| Keep the signs that take a program, such as sweeping and noise | | | Not built. A client's button for forwarding is a program, and codes are noise. |
| Ask for three facts | | | Not built. A company's staff have one batch, one network and one manner. |
| **A cohort is only ever a surge** | 0.551 | 0.934 | **Chosen** |

It is safe by construction: the code of the search by facts can no longer build a group, or change one. The screen still decides what is worth an analyst's look, and those cohorts are listed whole, before the mere bursts.

## What it cost

An attack that only facts show raises no `group.new`, and is not in the queue. Somebody must read the surges, or ask for `surge.new`, and make a group of it. A range of over half an hour lists no surges, so it no longer searches facts at all.

The search by words still decides the innocent groups. Those seeds had 10, against 9 in release 0.6.0, with 1 bystander against 19. The further one was the 28 fans of a friendly raid of 60 who pasted its greeting more than once.
With only crowds, both releases had 9. In twelve periods of another generator, both had none and the same F1.

## Onlookers

Six or fifteen onlookers who all send one sentence stay out of a raid whose accounts mix their lines, and so do regulars. Fifteen strangers with a sentence of eight words still join a raid of four lines that 30 accounts each send once.
That is the very input of a raid with a fifth, smaller line, so we left it. Release 0.6.0 missed that raid altogether.
