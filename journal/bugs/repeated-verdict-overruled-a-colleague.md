# A repeated verdict overruled a colleague

**Found by** a model that tested the clients. An answer was lost, a colleague ruled, and the command's next try ruled
again.

**Cause.** A repeat was known only while the same ruling still stood.

**Fix.** The client gives each such call an idempotency key, whose hash is written with the change.

**Test.** `test_a_call_whose_answer_was_lost_does_not_overrule_a_colleague` in `tests/casework/test_ruling_again.py`.
