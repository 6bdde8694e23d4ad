# A name in an earlier range opened a stranger's account

**Found by** a model that tested the console in a browser. A click on a name in a search that ended before a rename opened the newcomer's account.

**Cause.** A range names people as of its end, and an account as of now.

**Fix.** An account takes `at`, the end of the range that showed the name. Searches, conversations and a group's members pass it. Naming a search's people as of now would have made it differ from the listing of its range.

**Test.** `test_a_name_from_an_earlier_range_opens_its_holder_of_that_time` in `tests/node/test_console_names.py`.
