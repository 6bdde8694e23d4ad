# Messages that a first result awaited were never counted

**Found by** a model that tested the core.

**How it showed.** A measured slow relay alone heard 20 messages just after a period's end, so the first result left them out. The next range's analysis crashed once. The newest versions then counted 1,800 of 1,820 messages for good. With no fault at all, the same happened if the clock's measurement expired just then.

**Cause.** The refresh that passes a range's end queues that range again, but it did so only if its own analysis succeeded. The retry is a reissue, which queues nothing of the kind. The refresh also went by the present table of clocks, and not by what the version had left out.

**Fix.** The head remembers each range that awaits copies, and queues it once any version has reached that time. Publishing a failure also queues the same earlier ranges as publishing a result.

**Test.** `test_a_range_takes_in_what_it_awaited_whatever_comes_between` in `tests/identity/test_early_answers.py`.
