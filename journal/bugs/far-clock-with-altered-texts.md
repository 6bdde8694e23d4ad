# A far clock was not found if its relay altered texts

**Found by** the tester of the record, a model. A relay was an hour slow and put a space after each text, and all 60 of its messages counted twice.

**Cause.** The lead matched stamps by their whole key, which had a hash of the exact text.

**Fix.** The key has the text as it is read, without colours, extra spaces or case. The lead also compares different texts under one id. Those may be an edit, so as in a
range's vote they tell only on a relay that is in time with no other in all its retained stamps, and only if two have one error. What the lead finds is still only a hint.

**What failed.** At first one such text was enough, and only the new stamps could clear a relay. The tester of these fixes, a model, showed that ordinary late edits
then filled the list of far clocks, so that every range read seven times as much.

**Tests.** `test_altered_texts_show_a_far_clock_only_if_two_have_one_error`, `test_a_far_clock_is_found_though_its_relay_alters_every_text` and `test_an_edit_hours_later_shows_no_far_clock_and_hides_none`.

**Cost.** Each stamp's text is tidied before it is hashed.
