# `verify` failed a sound version after an erasure

**Found by** the tester of central runs, a model. The erased account had tied a group's halves together.

**Cause.** The central run then has two groups, and the second counted as one that the cluster had missed.

**Fix.** A group on one side only is excused if most of its members are from a group that lost one, or if the other side
lists it as a near miss. An invented group still fails.

Comparing a new analysis of what is left was tried, and dropped: it passes whatever the version says. The version's own
input is gone, so its fit and exact counts can never be checked again, and a group that tips out before the judge sees
it still fails the command.

**Test.** `tests/erasure/test_verifying.py`.
