# A greeting hid raiders who padded their text

**Found by** a model that tested the rule for quoters.

**How it showed.** Forty-five accounts said hello and then posted a lure within 30 s, six of them bare and the rest padded. Only the six were reported.

**Cause.** Accounts that add words stayed only as strangers to their rooms, and one greeting made them regulars.

**Fix.** Those who begin in one burst with the core stay, whatever else they say.

**Test.** `test_raiders_who_chat_in_the_room_and_pad_what_a_few_send_bare_in_one_burst_are_members` in `tests/detector/test_own_evidence.py`.
