# Parting gave one group's withdrawal to all

**Found by** a model that read the code of verdicts. A crew lost its verdict because that of a stranger with the same id had been withdrawn.

**Cause.** A withdrawal was copied to every part.

**Fix.** It goes to the parts that had the verdict before it. The others keep theirs, and their rows open, since the analyst may have meant them too.

**Test.** `test_the_rulings_of_parted_groups_go_with_their_people` in `tests/casework/test_verdicts_in_outages.py`.
