# Renames that came late left a verdict with strangers

**Found by** the tester of the fixes to verdicts, a model. If the aliases came after the strangers' range was published,
they kept the id for good.

**Cause.** The range's signature did not change, so it was not reissued, and the memory had the strangers as the group's
latest members.

**Fix.** The signature covers since when each name was held. A remembered group also loses its appearances from the
first one that, by what is known now, shared only names with those before it.

**Test.** `test_an_id_that_passed_to_strangers_comes_back_once_the_renames_are_known` in
`tests/refresh/test_tracking.py`.

The strangers' reissue and their later ranges can get different ids if a later range is published first and differs
much.
