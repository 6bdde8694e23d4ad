# The console did not take names as it showed them

**Found by** the tester of the console, a model. Allowlisting `smith, john` hid `smith` and `john`, "Find a member"
missed `Straße` and names with direction marks, the room `"VIP" lounge` was read as two, and runs of spaces collapsed.

**Cause.** Each field had its own guess at splitting and folding.

**Fix.** The allowlist takes one name on each line. A room is quoted only if the quotes enclose all of it. Searches fold
both sides, characters that are shown by number can be typed so, and spaces are kept.

**Test.** `test_names_and_rooms_are_taken_as_they_are_shown` in `tests/node/test_console_truth.py`. An older test typed
two names with a comma, and now uses two lines.

## Spaces at the ends, tabs and line feeds

A tester, a model, left this as a lead. Fields drop the spaces around what is typed, so ` bob` was looked up and
allowlisted as `bob`. A tab was shown as `\t`, which could not be typed back.

Names and rooms now show a space at an end as `\x20`, and every field reads that, and `\x09` or `\x0a` too. A backslash that
would be misread is shown as `\x5c`. Reading `\t` as a tab was rejected, since `site\tom` is an ordinary name, so a
look-up offers that reading as a link. Showing tabs by number was tried and undone, since the commands show `\t`.
Keeping typed spaces was rejected, since a pasted name often has one. The tests follow the one above.
