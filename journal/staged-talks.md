# Staged talks, and strangers who turn on one user

## The problem

Seven accounts act out one talk in room after room, and each always has the same line. No two share a word, so the screen keeps nothing of them.
Their lines are up to two minutes apart, so they share no moments either. None of six such scenes was found.

## The options

| Option | Outcome |
|---|---|
| Make each room and bin a keyword of the tensor | Not built. A talk straddles several bins, and every room's regulars would share those keywords. |
| A search of its own, with a rule for a verdict | Not built. It adds round trips to every refresh, and its groups would have no probability. |
| Send the stops of touring lines with the first round of confirming | Kept. It takes no hop, and few lines are on tour. |

A line is on tour if one account posts it once in each of four rooms or more, and such lines are most of what the account says. Lines that begin with the same rooms at the same time give a
candidate. The judge was not fitted again, since it knows fresh accounts that roam and repeat themselves.

Three kinds of innocent people look alike, and each is kept out by a rule. A bridge copies a talk into all its rooms at once, so a cast needs three separate times. Friends
who move together get the same notices, so it needs five different texts. A moderator who answers every talk says other things too.

At first only the first room's time grouped the lines. Two casts that met there gave one blurred candidate, and the scene failed, so each of the first four rooms is tried.

All six scenes are now found. In 200 scenes of `training` the innocent groups went from 33 to 32, and a second generator still has none in 15 runs.

## Strangers who turn on one user

We planted forty new accounts that address one user within three minutes, in sentences of their own. With two or three messages each, they were reported in six scenes of six, three times with one
further person. The one we examined was a regular who talked with the target. So among accounts that say little else, a talker now needs more than one plain word. With one message each, the judge reported them in one scene of three, and a part of them in another.

We left that as it is. Forty newcomers who congratulate somebody once send the same counts, and only the meaning of the words tells the two apart.
