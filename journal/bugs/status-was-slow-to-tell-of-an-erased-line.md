# Status was slow to tell of an erased person's line

**Found by** the project's own known issues.

**How it showed.** A line came hours after a late rename that may have been a wrong clock's copy, or while the aliases could not be read. It was saved, and status stayed healthy for as long again.

**Cause.** Leftovers are sought ever more seldom after the list of late names has changed, and such a line did not change it.

**Fix.** It now adds a mark to the list, at most once in a slot. Erasing leftovers unasked stays rejected, since any relay could then destroy anybody's messages by an alias.

**Test.** The last of `tests/erasure/test_afterwards.py`.
