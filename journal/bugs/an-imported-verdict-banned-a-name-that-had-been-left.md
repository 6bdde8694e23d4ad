# An imported verdict gave the ban tool a name that its raider had left

**Found by** a model that tested the migrations. On release 0.6.0, `guest7` renamed to `abot2`, raided a period later, and was ruled on. After the upgrade the ban list had the id `guest7`, which was a stranger's by then, and lacked `abot2`.

**Cause.** Earlier releases kept no ids with a verdict. Two places then fell back on the person's first name, and stripped the "(until ...)" that said that it had been freed.

**Fix.** One function, `likely_ids`, gives the names that the person spoke under. It leaves out the first name if the label shows that it was freed and the person spoke under another.
A label does not say when its range began, so that also leaves out a name that was freed inside the range. Banning that name could only have hit its next holder.
The same tester found that a new verdict on a version of 0.6.0 guessed the other way, and banned a name that had been left early in the range. It now uses the same function.

**Test.** `test_a_ban_tool_gets_the_names_that_were_spoken_under_and_none_that_was_left_for_another` in `tests/casework/verdicts/test_imported_verdicts.py`,
and `test_a_result_that_kept_no_ids_gives_no_name_that_was_left_inside_its_range` in `tests/identity/test_ids.py`.
