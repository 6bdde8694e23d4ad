# Those who reported a padded raid were its members

**Found by** the model that wrote the rule for quoters.

**How it showed.** If every raider padded one post and also chatted, the reporters stayed, and could make the raid pass for a crowd.

**Cause.** There was no fixed text for anybody to add to.

**Fix.** If the accounts that do not chat in the room come in one burst, regulars who follow it with other words are left out. A slow raid, or one from regulars' accounts, still gives no such sign.

**Test.** `test_those_who_report_raiders_who_chat_and_pad_a_single_post_are_left_out` in `tests/detector/test_quoters.py`.
