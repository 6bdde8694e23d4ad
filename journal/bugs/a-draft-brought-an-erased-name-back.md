# A draft brought an erased name back

**Found by** a model that tested the console in a browser. After an erasure and a reload, the form had the old reason, and saving put the name into the cluster again.

**Cause.** A draft stored every field of its form, also those that the cluster had filled in, and ticks as names.

**Fix.** It stores only the fields that were changed. Ticks, members and words of earlier reasons are stored as digests, which are looked up in what the page shows now. The node also masks erased names in a new reason.

**Test.** `test_a_draft_brings_no_erased_name_back` in `tests/node/test_console_work.py`.
