# The queue's draft lost its groups

**Found by** a model that tested the console in a browser. A reload dropped the ticks, and the words came back on other groups.

**Cause.** The words were stored for the page, and the ticks not at all.

**Fix.** The ticks are a field of the same draft. Words go with a verdict, and are shelved with their groups when those are unticked.

**Test.** `test_the_queues_draft_stays_with_its_groups` in `tests/node/test_console_work.py`.
