# An edited Matrix reply had the words that it quoted

**Found by** a model that tested casework. A moderator replied to a scam and mended a typo. The edit was saved with the scam and its link, so a search for the link listed the moderator as a poster.

**Cause.** The quotation was taken out only of an event with `m.in_reply_to`. An edit's relation is `m.replace`, and Element repeats the quotation in the edit's fallback.

**Fix.** It is taken out of an edit's fallback too. The new content is what people see, so it loses a quotation only if its own HTML marks one, as old clients wrote it.

**Test.** `test_an_edit_of_a_matrix_reply_has_only_its_own_words` in `tests/records/test_platforms.py`.
