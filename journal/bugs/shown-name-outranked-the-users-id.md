# A shown name outranked the user's id

**Found by** a model that tested links, words and files. A JSON log with `type`, `date`, `from` and `sender_id` gave 201 of 220 people.

**Cause.** Marks that many programs write chose Telegram's or Slack's layout, whose fallbacks were tried before the plain names of ids.

**Fix.** Only exporters with marks of their own still name fields. The others' fields all have plain names, so their lists were deleted. A caption comes after every plain name of a text.

**Test.** `test_common_names_beside_a_row_do_not_change_how_it_is_read` in tests/records/test_plain_rows.py.
