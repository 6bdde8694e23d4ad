# A short retention that was called off in time still expired every message

**Found by** the tester of the operator's tools, a model.

**Cause.** Once any slot beyond the change was open, the change counted as final. The call-off became a second change,
one period later.

**Fix.** An open slot depends on the settings only for how old its late records may be. So the change is replaced unless
that limit would get stricter. When it really is too late, the new values still apply as soon as they can, the answer
has `too_late`, and the command exits with 1.

**Test.** `test_a_change_is_called_off_until_its_time_although_a_later_slot_is_open` and the two after it, in
`tests/windows/test_retuning.py`.
