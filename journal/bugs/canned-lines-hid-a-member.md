# Canned lines hid a member of a group

**Who found it.** It was an admitted miss of the detector. I looked for its cause among the tests that are expected to fail.

**How it showed.** Twelve people act together in eight turns. One of them also says ten canned lines 400 times each. The group was
reported without that member, on ten inputs of ten.

**The cause.** The detector sees 300 messages of a person in a quarter hour, drawn evenly by the hash of the id. Eight acts among 4,008
messages leave less than one in the sample. So anybody could leave their group by talking more.

**The fix.** `records/caps.py` orders the sample twice: evenly, as before, and with the texts taking turns. A message's place is the
lesser of its even place and twice its place in turns. A text that is said once is thus taken early, and one that is said often still
weighs more. Where no text is repeated, the sample is the old one. It still depends only on the records, so any seats draw the same.

**The tests.** `test_a_member_who_drowns_their_acts_in_canned_lines_stays_in_the_group` in tests/detector/test_loud.py fails without
the fix. `test_a_text_that_is_said_very_often_keeps_a_share_of_the_sample_beside_many_that_are_said_once` guards the opposite case.

**A wrong guess.** I expected this to mend the three known misses that were put down to a service bot. It mended none. In two, the loud
member says 400 different things, so no order by text can tell their six acts from the rest, and the group is whole without the cap.
The third is missed without the cap too. All three are still expected to fail, with their true causes.

**The cost.** There are three more sorts, of the loud senders' rows alone. A loud sender's sample differs from that of 0.3.0.
