# A CSV export said nothing of an outage

**Found by** the tester of clients, a model. With 83 of 96 windows down, it had `windows_missing` 0 and read as a quiet
range. `shoal group` and the evidence left outages out too.

**Cause.** They counted only sealed and missing windows.

**Fix.** CSV has three more columns at its end, `windows_down`, `alias_gaps` and `outages`. The evidence has `outages`,
and the command prints them.

**Test.** `tests/casework/test_exports.py`.
