# A second token signed both tabs out

**Found by** the tester of the console, a model. Typed text was lost too.

**Cause.** There was one token for the browser. Replacing it emptied the storage for a moment, and the other tab
answered by emptying it again.

**Fix.** Each token has a slot in the browser's storage, and each tab remembers its slot. Only signing out empties them
all.

**Test.** `test_two_tabs_keep_their_own_tokens_until_one_signs_out` in `tests/node/test_console_truth.py`.

Keeping the token in each tab's own storage is simpler, but a closed tab that is opened again would bring a token back
after a sign-out.
