# Reactions, edits and forwards were counted as replies

**Found by** the tester of the fixes to feeds and files. Reactions added 96 messages, 12 users and a group to 2,000
messages, with no note.

**Cause.** Any array inside a message was taken for replies if its items had a message's fields.

**Fix.** The array must also have a name that is used for replies. Any other is left out with a note.

**Test.** `test_only_replies_count_among_what_is_inside_a_message` in `tests/records/test_exports.py`.

Replies under an unusual name are now left out too, and the note names them.

The tester of clients, a model, then found that `quoted_posts`, and any array inside an object called `thread`, passed for replies. The whole name
must now be one for replies, and an object passes that on only to a plain wrapper such as `data`. The test is
`test_a_name_that_only_resembles_one_for_replies_is_none`.

That left out `latestComments` and `post_comments`. Any name that ends in `replies`, `comments` or `children` now counts again, unless it starts as
`quoted` or `forwarded` does.
