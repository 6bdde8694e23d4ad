# Rows beside an empty array were left out

**Found by** a model that tested links, words and files. A log whose every row had `"data": []` beside `message` gave no messages.

**Cause.** Any such row with no id or room was taken for an API's empty page.

**Fix.** It is a page only if its message is a status such as `ok`, and no earlier row with the same names was a message. A page with an unusual status now counts as one message, which is the smaller harm.

**Test.** `test_a_log_whose_every_row_has_an_empty_array_is_read_whole` in tests/records/test_two_readings.py, and the one before it.
