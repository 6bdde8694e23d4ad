# A CSV with `author_id` and `author.id` was refused

The tester of files, a model, found it. Not even `--map` helped.

**Cause.** Columns were compared without their punctuation when looking for doubles.

**Fix.** Only names that differ in nothing but case are doubles, and not even those if `--map` spells one exactly.

**Test.** `test_a_column_may_be_there_both_flattened_and_plain` in tests/records/test_exports.py.
