# A long result counted messages that were said after its end

**Found by** a model that mended the same fault in first results.

**How it showed.** A relay's clock was a minute slow, and had been measured. Twenty messages were said just after the hour. The long result for that hour counted the relay's copies of them.

**Cause.** The right copies were in a window that was still open. A first result leaves such messages out, but the long result's job was not told to.

**Fix.** The job gets `awaits_until` by the same rule, and only its last hour goes by it. The long head keeps that time, and the result is made again once the review has passed it. It then takes in what only the slow relay saw.

**Test.** `test_a_long_result_leaves_out_a_slow_clocks_copies_of_later_messages_and_then_takes_in_its_own` in `tests/identity/test_early_answers.py`. Without the fix it counts 43 messages for 20.
