# Names as people type them found nothing

**Found by** a model that tested the console in a browser. `@name`, a room without its `#` and a link with `[.]` gave a confident 0, and a rule for such a room hid nothing.

**Cause.** Each was taken exactly, and no answer could say that there was no such thing.

**Fix.** A call that finds nothing searches for the exact name or room, and only then for other readings. Its `notes` say what it found. That costs an empty search a few more searches, and a new rule up to 8 s. Nothing is guessed while messages cannot be searched. The first fix tried the mended link first, also in watches. A model that tested it found that this missed spam which is posted with `[.]`, so the typed text goes first and watches are as they were.

**Test.** `test_names_rooms_and_links_are_read_as_people_type_them` in `tests/node/test_console_names.py`.
