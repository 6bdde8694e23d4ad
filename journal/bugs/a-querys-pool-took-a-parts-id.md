# A query's pool took a part's id

**Found by** a model that tested verdicts on a running cluster. A verdict on the pool released that part's members.

**Cause.** Only long results looked for other known groups among a group's members.

**Fix.** A query does so too, unless the members are exactly the known group's.

**Test.** `test_a_querys_pool_has_its_own_id_and_its_parts_exceptions` in `tests/casework/test_exceptions.py`.
