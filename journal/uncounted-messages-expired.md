# Messages of a failed range expired uncounted

**Found by** us, and admitted in the manual. A range that keeps failing, or a window that stays unreadable, holds the floor for an hour past
`--retain`. Its messages then expire, and no version has counted them.

**What was fixed.** A failed range is tried every 16 periods, which is four hours. So one whose cause had been mended, say by an upgrade, could
expire with no further try. It now gets a last one when its hour ends, and the floor waits for that.
`test_a_range_that_is_cured_after_its_last_regular_try_is_tried_once_more_before_it_expires` in `tests/refresh/test_failures.py` shows it.

**What stays.** When the hour ends, a range that will never succeed looks the same as one that will succeed next week. Keeping the first
means never deleting its messages, and `--retain` promises that they go. I reasoned about two ways to keep them, and built neither.

- The floor could wait for ever. It is one number, so one message that crashes the analysis would stop all expiry until the disks were
  full, and intake would then stop. `status --check` would never pass again after a window was lost for good.
- Only that range could stay. It needs a whole `--retain` of aliases before it and of seals after it, and any chat user who could make
  a range fail could still have everybody's messages in it kept for good.

Status names the range for the whole of `--retain`. An operator who wants more time can lengthen that, or take a backup with `--messages`.
The test of a range that always fails is still expected to fail.
