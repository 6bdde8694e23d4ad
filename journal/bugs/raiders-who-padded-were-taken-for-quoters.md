# Raiders who padded their text were taken for quoters

**Found by** a model that tested the rule for quoters.

**How it showed.** Where five accounts sent a text bare, others who added words were left out if they were under five, came as a later wave, or chatted. Release 0.5.0 kept them.

**Cause.** Only five accounts that began as early as the core could be a second crew.

**Fix.** `detector/raid_sides.py` also keeps accounts like the core's that are in its burst or in a later one of their own, those whose added words have nothing in common, and regulars who bring the text to many new rooms. [The figures](../quoters.md#raiders-who-add-words) say what is left.

**Test.** `test_a_later_wave_that_pads_the_text_is_in_the_raid_and_its_reporters_are_not` in `tests/detector/test_own_evidence.py`, and `test_four_raiders_who_pad_what_the_rest_send_bare_are_members` in `test_quoters.py`.
