# Refusals in the console gave no way on

**Found by** a model that tested the console in a browser. A search that ended now was only refused, and slips in numbers and times showed the API's own words. Counts, marks, notices and narrow screens had small slips too.

**Cause.** Only some forms checked their fields.

**Fix.** A refused search offers the part that can be searched. Forms share their checks, and errors of type are reworded in one place. The small slips were mended one by one.

**Test.** `test_slips_get_plain_sentences_and_export_nothing` in `tests/node/test_console_work.py`.
