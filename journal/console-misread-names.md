# The console did not take names as it showed them

**Found by** the tester of the console, a model. Allowlisting `smith, john` hid `smith` and `john`, "Find a member"
missed `Straße` and names with direction marks, the room `"VIP" lounge` was read as two, and runs of spaces collapsed.

**Cause.** Each field had its own guess at splitting and folding.

**Fix.** The allowlist takes one name on each line. A room is quoted only if the quotes enclose all of it. Searches fold
both sides, characters that are shown by number can be typed so, and spaces are kept.

**Test.** `test_names_and_rooms_are_taken_as_they_are_shown` in `tests/node/test_console_truth.py`. An older test typed
two names with a comma, and now uses two lines.
