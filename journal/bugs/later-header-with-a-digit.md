# A later CSV header was missed under a name with a digit

**Found by** the tester of clients, a model. A second header began with pandas' `Unnamed: 0`. The rows after it were saved with their index
as the time, and their time as the user.

**Cause.** A line was tried as a header only if no word in its time's column began with a digit.

**Fix.** A cell passes for a time only if it starts with a digit or holds a clock.

**Test.** `test_a_later_header_is_found_under_a_name_with_a_digit` in tests/records/test_exports.py.
