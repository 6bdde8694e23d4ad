# A rename stamped 450 and 451 split a person

**Found by** the tester of the core, a model.

**Cause.** A repeat had to be under a second later. The second report of the rename therefore gave the new name to the old name's next holder.

**Fix.** A giving is a repeat for 2 s, which is as far as clocks may differ without being wrong. A freeing is one for a whole second. A later freeing is kept, since it may be a
newcomer's, and an extra one splits nobody who has left the name.

**Test.** `test_one_rename_in_different_whole_seconds_keeps_one_person`.
