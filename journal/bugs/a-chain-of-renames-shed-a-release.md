# A chain of renames shed a release

**Found by** a model that tested casework. One released person renamed twice in a period, and another went back to their name a period later. Both were silent until their aliases had expired, and the next verdict banned them.

**Cause.** The table of people learnt only names that lay one alias away from those it knew, so it stopped at a name that had been freed again. It also passed over a return to somebody's own name, and so went on taking that name for a stranger's.

**Fix.** It follows the names that a known person has left until it finds no more, and it notes a return. Member lists keep a label that repeats the first one after another.

**Test.** `test_people_stay_spared_after_a_chain_of_renames_or_a_return_to_their_name_has_expired` in `tests/casework/test_late_renames.py`.
