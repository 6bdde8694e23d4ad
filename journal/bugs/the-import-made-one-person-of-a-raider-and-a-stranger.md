# The import of verdicts made one person of a raider and a stranger

**Found by** a model that tested the migrations. A raider passed through the nick `guest7` and took their own back. A stranger then began as `guest7`, and was ruled benign. After the upgrade both had one number,
so the ban covered the stranger, and erasing the stranger released the raider.

**Cause.** The import joins a person to a later holder of one of their other names, for the case that the alias between the two has expired. It took the other name's holder to be whoever had it at the range's end.
But the raider had freed it inside the range.

**Fix.** They are joined only if the later list knows of no freeing of that name. If it remembers the freeing, it would also have remembered any later alias, so expiry cannot be why it shows two people. The log of decisions uses the same rule.

**A second cause.** Somebody who took their first name back was also given the number of the stranger who had it meanwhile, since a label's own name went by its holder at the range's end too.
It now goes by the label's `since`. A label with none is of the first holder that its range still knew of, which we judge by the present `--retain`.
A model that tested that showed it to join two holders in lists from before release 0.4.0, which have no `since` at all. So it applies only from the first list that has one.

**Test.** The last lines of `test_lists_share_a_person_only_where_the_same_holder_of_a_name_is_meant` in `tests/casework/verdicts/test_imported_verdicts.py`.
