# Far copies counted twice for some pairs of relays

**Found by** a model that tested the core. Among 400 relays there were five such pairs.

**Cause.** A key kept 16 bits of each of two marks, and equal bits were taken for a shared relay.

**Fix.** It keeps the whole marks.

**Test.** The test of marks that end alike in `tests/identity/test_twins.py`.
