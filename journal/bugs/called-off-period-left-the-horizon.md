# Calling off a longer period left the horizon long

**Found by** the tester of the operator's tools, a model.

**Cause.** The horizon had followed the period, and was then taken as chosen.

**Fix.** The change records which setting only followed, and that one follows anew from the settings in force. The first
fix guessed it from the two being equal, and a tester, a model, showed that this shortened a horizon that had been given.

**Test.** `test_a_setting_that_followed_the_other_is_called_off_with_it` in `tests/windows/test_retuning.py`.
