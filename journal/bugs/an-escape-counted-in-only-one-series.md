# A departure from a rule counted in only one series

**Found by** a model that tested verdicts on a running cluster. A crowd that had escaped in a long result was hidden by its next period. One that no period had hidden could be hidden in a long result.

**Cause.** Periods never asked the long results, and only a group that had been hidden has a stored escape.

**Fix.** Each series finds the group's last version of the other in its record, and goes by what was decided there.

**Test.** `test_a_crowd_that_departs_from_a_rule_in_a_long_result_is_not_hidden_by_its_next_period` in `tests/casework/test_slow_changes.py`.
