# Two stray quotes swallowed the rows between them

The tester of files, a model, found it. One text began with a quote and a later one ended in one. Six hundred rows became one
text.

**Cause.** That is valid CSV.

**Fix.** A quoted cell is taken for a mistake if most of its further lines are whole rows by themselves, with a time near the
row's own. Its first line is rejected, and the others are read. Asking that all be rows would let one odd row hide the rest.

**Test.** `test_two_stray_quotes_cost_one_row` in tests/records/test_exports.py.

**Cost and limits.** A text that really consists of rows of the same table, with no quote in them, cannot be told from this. Its
row is rejected by number.
