# One number crashed a feed at every start

The tester of clients, a model, found it. A line held a number with an exponent of twenty digits.

**Cause.** `Decimal` raises an `ArithmeticError` for it, and only `ValueError` was expected.

**Fix.** A number that cannot be held is read as null, in lines and in documents. It costs its row only if the row needs it.

**Test.** tests/records/test_odd_rows.py.
