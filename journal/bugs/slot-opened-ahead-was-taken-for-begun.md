# A slot that was opened ahead was taken to have begun

**Found by** us, in the code, and then shown with a simulated clock. A cluster's only machine restarts with its clock three days ahead. It closed slots 84 s early with windows of 30 s while
a backlog was being collected. With windows of 150 s it closed one 22 s early, both then and after a line from a relay whose clock was fast. Live records of those slots became late ones, so first results lacked them.

**Cause.** In doubt, the machine goes by a time that must have come. It took the start of every opened slot for one. But a slot is opened before its start to collect a backlog, to pass over a lost crew, or for an early line.

**Fix.** An opened slot shows only that its start was at most `opened_ahead_s` away, which is 180 s by default.

**Test.** `test_a_slot_that_was_opened_ahead_does_not_carry_a_machine_that_started_fast_forward` in `tests/windows/test_wrong_clocks.py`.

**Cost.** After a true long stop with no live record, the last slots may close up to that much later.
