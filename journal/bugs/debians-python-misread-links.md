# On Debian 12's Python, some links and words were misread

**Found by** the first full run of the tests on Debian's Python 3.11.2, which we had chosen for its speed. Six tests failed. In one, a search missed a word with an HTML link inside it. The others compare the native modules with plain rules,
and there the plain rules were wrong.

**Cause.** Before Python 3.11.5, `re` does not put its place back when a turn of a possessive repeat of a group fails part-way. Shoal allows any Python from 3.11 on, and the tests had only ever run on 3.11.7.
Nine patterns in the source had such a repeat: in the readings of links, in the guessing of a table's quoting, and in the masking of tags in the audit log.

**Fix.** Each is now an atomic group around a plain repeat, which means the same and has no such fault. A possessive repeat of a single character is safe, and those stay.

**Tests.** `test_each_reading_of_a_text_is_found` in `tests/search/test_terms.py` fails on that Python without the fix. `test_no_pattern_repeats_a_group_possessively` in `tests/test_layers.py` holds the rule on any.
