# Two user ids that differ only in case are one person

**Found by** the tester of files, a model, as a lead. This is still so.

**Cause.** Names are compared without case, as the documents promise, and a record has one field for a name and for an id.

**Why it cannot be fixed.** Lines from `UCab` and `UCAB` must be two people if those are ids, and lines from `Anna` and `ANNA` must be one,
or a message that two relays spell differently counts twice. The two inputs have the same form. An export's column could show that it
holds ids, but the same ids in a request, a look-up or an erasure would then name nobody.

**Test.** `test_an_id_keeps_its_case` in tests/records/test_exports.py is an expected failure. A sender whose ids can differ only in case can send them in hex.
