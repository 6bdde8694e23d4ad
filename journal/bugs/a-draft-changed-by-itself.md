# A draft changed by itself

**Found by** a model that tested the console. A tick was dropped in a version that lacked the member. After a reload, a draft took a colleague's verdict.

**Cause.** Ticks were read only through the members on screen, and a draft had only the fields that were touched.

**Fix.** Ticks are also read through those whom the verdict covers, and any other stops the save. A draft has both the verdict and the reason.

**Test.** `test_a_tick_goes_with_its_draft_to_a_version_that_lacks_that_member` in `tests/casework/test_exceptions.py`.
