# A slow clock's copies counted before the right ones were sealed

**Found by** a model that tested counting. With one measured clock 60 s slow, a period of 225 messages had 243 in its first result and 289 in a query.

**Cause.** The right copies waited in an open window, so each message looked like one that only the slow clock saw.

**Fix.** A query now reads the open slots that a slow clock's error points to. A version cannot, since it must be verified from sealed windows. It leaves out the messages that only slow clocks have reported and that were said after its end, notes that as `awaits_until`, and is counted again after the next refresh. It does so only if the next slot has records, or that refresh might never come.

**Test.** `tests/identity/test_edges.py`.
