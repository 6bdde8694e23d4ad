# Strangers inherited a verdict on `NAME (until T)`

**Found by** the tester of the fixes to verdicts, a model. Once the aliases had expired, whoever had the bare names got
the id and the verdict. [Tracking by people](renames-shed-a-verdict.md) had brought this in.

**Cause.** A bare name with no known freeing was taken to have been one person's for ever.

**Fix.** A former holder matches the bare name only in a range that ends by T, or if the result says that they took it
back.

**Test.** `test_a_former_holder_is_not_whoever_has_the_name_once_its_aliases_have_expired` in
`tests/refresh/test_tracking.py`.
