# An archiver's id outranked the speaker's

**Found by** a model that tested clients. With an archiver's own `user_id` on each row of a Discord, YouTube or Telegram export, 20 people counted as one. Release 0.5.0 was right.

**Cause.** The fix for [a shown name that outranked an id](shown-name-outranked-the-users-id.md) deleted those exporters' lists of fields whole, so the order of the plain names decided.

**Fix.** They name the speaker's id again, but no shown name. Telegram's `chat.id` outranks a `channel_id` in a row that also has its `from.id`.
A row of the type `service` that has only `from` stays a message, since many programs write those names, and Telegram's service rows have an `actor`.

**Test.** `test_an_archivers_id_does_not_outrank_an_exporters_speaker` in tests/records/test_plain_rows.py.
