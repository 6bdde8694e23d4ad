# A verdict that was withdrawn at once got no case

**Found by** the authors of this release, who listed it as a known issue. If a verdict's case could not be stored at first, and the verdict was withdrawn before the next try, it never got one. Its people had been on the ban list meanwhile.

**Cause.** The node that catches up looked only at the verdicts since a group's last withdrawal. It could not look further back, since an analyst may forget a group's cases after a withdrawal, and a forgotten case leaves no trace of its group.

**Fix.** A withdrawal first notes the group in the ledger, if one of its verdicts has no case yet. The node that catches up then stores those, and removes the note. Forgetting the group's cases removes it too.
We rejected a note of what has been forgotten, since earlier releases wrote none, and their forgotten cases would have come back.

**Test.** `tests/simulation/whole/test_withdrawn_cases.py`.
