# A query with a numpy array of rooms raised a bare TypeError

**Found by** a tester, a model.

**Cause.** The rooms went to an encoder that knows no numpy types.

**Fix.** They are made plain as the values of records are.

**Test.** `test_a_client_sends_reads_and_gives_the_factors_inside_a_running_loop` in `tests/test_api.py`.
