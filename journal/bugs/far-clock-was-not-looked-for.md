# The lead did not always look for far clocks

**Found by** the tester of the record, a model. A slow relay's last copies came one period before the right ones, and 148 messages counted as 198. A fast relay's log that was uploaded late was never outvoted.

**Cause.** To spare steady traffic, clocks were compared only if that review held a record that came a horizon late. Ranges were also queued only for a clock that the same review's sample showed.

**Fix.** Every review compares. A range that a known far clock touches is also queued whenever records arrive for the times of its right copies, sampled or not.

**Tests.** `test_clocks_are_compared_though_no_record_came_very_late` and `test_a_range_is_made_again_when_its_right_copies_come_though_none_is_sampled`.

**Cost.** After each refresh, up to twelve lanes read their new windows' stamps once more. No first result waits for that.
