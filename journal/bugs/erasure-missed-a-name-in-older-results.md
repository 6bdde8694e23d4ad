# A name whose alias had expired stayed in older versions and cases

**Found by** the tester of the operator's tools, a model.

**Cause.** Results were consulted only if the name had no record at all.

**Fix.** They are always consulted. An older member who had the name is one more of its holders, so the command lists
both and asks for a time. See who-is-erased.md.

**Test.** `test_a_name_that_an_older_result_gives_to_another_person_is_in_doubt` in `tests/erasure/test_finding.py`.
