# A conversation lacked the names that lines were said under

**Found by** a model that tested the console in a browser. A reply that used a name could not be followed.

**Cause.** It gave only the person.

**Fix.** Each line has its `name` too, if that differs.

**Test.** `test_a_name_from_an_earlier_range_opens_its_holder_of_that_time` in `tests/node/test_console_names.py`.
