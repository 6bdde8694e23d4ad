# A second change of a benign group was not announced

**Found by** the tester of clients, a model. A benign group said other words, went back to its own, and then pushed a
third set. The webhook heard only of the first change.

**Cause.** The alert's key held the verdict and the new sites, so all changes without a link had one key.

**Fix.** A webhook notes a short hash of each new word that it announces, among its known keys. A change is news again
when half of the group's keywords are new to both the verdict and those notes. The first key is as it was, so an upgrade
repeats no call.

**Test.** `test_a_benign_group_is_announced_once_for_each_change_of_its_words` in
`tests/casework/test_lasting_verdicts.py`.

**What lost.** A key made of the keywords would change with every stray word. Counting spells of change would call again
whenever a group hovers at the threshold.
