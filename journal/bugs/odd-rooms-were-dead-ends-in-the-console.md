# Odd rooms were dead ends in the console

**Found by** a model that tested the console in a browser. An empty room had no conversation, and a tab was searched wrongly the second time.

**Cause.** Addresses left out empty values, and a tab was shown in a form that fields do not read.

**Fix.** An empty room is passed on, and names are shown only in the form that can be typed.

**Test.** `test_an_odd_room_works_as_others_do` in `tests/node/test_console_names.py`.
