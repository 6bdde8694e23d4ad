# A two-line text before the time column was cut

**Found by** the tester of the fixes to feeds and files. With the columns `user,text,ts`, a valid row whose text had two
lines was rejected, and its second line was saved for an invented user. Release 0.3.0 read it rightly.

**Cause.** The new search for stray quotes took the row's last line for a whole row, though it only carried the row's
own time.

**Fix.** The line that holds the row's own time is no evidence. The first line is judged in its place, without its
quote.

**Test.** `test_a_text_of_several_lines_is_read_whole_in_any_column` and
`test_two_stray_quotes_cost_one_row_in_any_column` in `tests/records/test_exports.py`.

The first fix had been tried only with the time in the first column.
