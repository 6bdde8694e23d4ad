# Messages that a first result awaited were never counted if the next range failed

**Found by** a model that tested the core.

**How it showed.** A measured slow relay alone heard 20 messages just after a period's end, so the first result left them out. The next range's analysis crashed once. The newest versions then counted 1,800 of 1,820 messages for good.

**Cause.** The refresh that passes a range's end queues that range again, but it did so only if its own analysis succeeded. The retry is a reissue, which queues nothing of the kind.

**Fix.** Publishing a failure queues the same earlier ranges as publishing a result.

**Test.** `test_a_range_takes_in_what_it_awaited_though_the_next_one_fails` in `tests/identity/test_early_answers.py`.
