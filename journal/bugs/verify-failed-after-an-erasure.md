# `verify` failed a sound version after an erasure

**Found by** the tester of central runs, a model. The erased account had tied a group's halves together.

**Cause.** The central run then has two groups, and the second counted as one that the cluster had missed.

**Fix.** A group on one side only is excused if most of its members are from a group that lost one, or if the other side
lists it as a near miss. An invented group still fails.

Comparing a new analysis of what is left was tried, and dropped: it passes whatever the version says. The version's own
input is gone, so its fit and exact counts can never be checked again, and a group that tips out before the judge sees
it still fails the command.

**Test.** `tests/erasure/test_verifying.py`.

## The counts were only bounded

The project's own limits admitted that `verify` let the counts be lower by up to the erased records, which include
every copy. A version that was wrong by less passed. The fit was skipped even if none of their messages had counted.

**Fix.** Before anything is rewritten, the erasure counts their messages in each retained version, as evidence does, with
and without them. The version gains the differences, and `verify` holds both counts to them exactly. A version that has
lost no message is checked in full. One that could not be counted keeps the bound: it is another release's, or was
published while the erasure began, or could not be read within 30 seconds.

**Rejected.** Lowering `messages` itself would break what 0.3.0 documents, and only for ranges whose messages are still
there. Reissuing the range would let anybody dissolve a group of five by having one account erased.

**No fix is possible for the fit.** Take two clusters whose chat differs only in what the erased person said. Their
versions have different fits, and both are right. Afterwards the first, with the second's fit written into it, cannot
be told from the second.

**Cost.** An erasure reads the person's lanes about twice more.

**Test.** The tests of counts in `tests/erasure/test_verifying.py`, and an expected failure in `tests/test_known_issues.py`.

## Counting stopped after four seconds

A model that compared the manuals of two releases found that counting had come to stop after 4 seconds and 16 versions, so `verify` only bounded the rest.
It has its 30 seconds again. Erasing somebody who spoke all month takes that much longer. The last test of `tests/erasure/test_verifying.py` shows it.
