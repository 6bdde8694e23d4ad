# A `same_as` of `NULL` joined strangers

**Found by** a tester, a model. In a CSV from a database, each row with an empty text became an alias to the person "null",
and each row with a text was rejected.

**Cause.** A table's words for no value were known only in the column of ids.

**Fix.** They mean no value in `same_as` too. There they must be spelt as tables spell them, since Nan and None are names.

**Test.** `test_a_tables_word_for_no_value_joins_nobody` in `tests/records/test_exports.py`.
