# A query's report left out acknowledged records

**Found by** a model's review of the design, and a record of clients' calls. A report of a range was
served from a cache after a backlog for that range had been acknowledged.

**Cause.** The cache's key could not see what open windows hold.

**Fix.** The range is always read again. The kept answer is used only if the signature of what was read is the same,
which spares the analysis.

**Test.** `test_a_query_that_is_asked_again_has_the_records_acknowledged_since` in
`tests/casework/test_lasting_verdicts.py`.

**Cost.** Each page of the console that is about a query reads the range again, and is refused while queries are.
