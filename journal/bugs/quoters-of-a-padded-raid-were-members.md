# Those who quoted a padded raid were its members

**Found by** a model that tested the rule for quoters.

**How it showed.** In 40 queries over the Gitter history, 344 of 686 people who reported a padded raid were in its group.

**Cause.** Such a raid has no fixed text, so its core is whoever says nothing else. In one quarter hour of a quiet room, most regulars are like that.

**Fix.** Whoever repeats one raider's post with its padding has pasted it (`detector/pasting.py`). A query also leaves out of its parts the quotations that its whole range showed.

**Test.** `test_whoever_pastes_a_raiders_post_with_its_padding_is_left_out` in `tests/detector/test_own_evidence.py`, and `test_those_who_report_raiders_who_chat_and_pad_a_single_post_are_left_out` in `test_quoters.py`.
