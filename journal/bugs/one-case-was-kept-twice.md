# One case was kept twice

**Found by** CI, which failed on it. A look-up listed two equal cases of one group and version. The same test had passed
in every earlier run.

**Cause.** A node read the group's last case, and then stored its own if that added anything. The minutely pass on
another node did the same in the gap, and so would two analysts who rule at once. Repeats also push real cases out,
since a group keeps 20.

**Fix.** After storing, a node compares the cases that have appeared since its first look, and forgets each that adds
nothing to the one before it. The last to finish sees them all, and all agree on which one stays. A last case that
cannot be read no longer stops a new one from being kept.

**Test.** `test_verdicts_that_are_given_at_once_keep_one_case` in `tests/casework/test_lasting_verdicts.py`.

**What lost.** One conditional write would leave no repeat even for a moment. The ledger compares only one key in a
write, and that must be the case's own pointer, which an erasure may be changing. The fix costs two more scans of the
pointers for each stored case.
