# Calling off a longer period left the horizon long

**Found by** the tester of the operator's tools, a model.

**Cause.** The horizon had followed the period, and was then taken as chosen.

**Fix.** If a change that is to come has the two equal, the one that is left out follows anew from the settings in
force. Nothing records whether it had been given, so one that was given as just that value is called off too.

**Test.** `test_a_setting_that_followed_the_other_is_called_off_with_it` in `tests/windows/test_retuning.py`.
