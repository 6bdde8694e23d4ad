# A greeting hid raiders who padded their text

**Found by** a model that tested the rule for quoters.

**How it showed.** Forty-five accounts said hello and then posted a lure within 30 s, six of them bare and the rest padded. Only the six were reported.

**Cause.** Accounts that add words stayed only as strangers to their rooms, and one greeting made them regulars.

**Fix.** Those who begin in one burst with the core stay, whatever else they say. Up to three other lines no longer make a regular. We also tried keeping any who begin as early and mostly in other rooms. That kept talkative raiders of a slow raid in three scenes of five, but it describes regulars who take a lure to the moderators' room too, so those raiders are still missed.

**Test.** `test_raiders_who_chat_in_the_room_and_pad_what_a_few_send_bare_are_members` in `tests/detector/test_own_evidence.py`.
