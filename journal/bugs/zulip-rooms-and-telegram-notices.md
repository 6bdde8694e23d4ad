# Zulip's messages had no room, and some of Telegram's notices counted

**Found by** a model that tested clients and files, as two leads.

**Cause.** Only `recipient_name` was taken for Zulip's room. A Telegram row was known only by its speaker's id or its `actor`.

**Fix.** Zulip's other names for the recipient give the room if no plain name does. `date_unixtime` and `text_entities` mark a row as Telegram's.
A row with only `type`, `date`, `from` and `text` still counts, since any log may have those.

**Test.** The last two in tests/records/test_two_readings.py.
