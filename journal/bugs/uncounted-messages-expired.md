# Messages of a failed range expired uncounted

**Found by** us, and admitted in the manual. A range that keeps failing, or a window that stays unreadable, held the floor for an hour past
`--retain`. Its messages then expired, and no version had counted them.

**Cause.** The hour took "not readable yet" for "gone".

**First fix.** A failed range is tried every 16 periods, so one whose cause had been mended could expire with no further try. It got a last
try when its hour ended. We then argued that nothing more could be done, since a window that is lost for good would stop expiry for ever.

**Fix.** That argument missed that the nodes can tell a lost window from an unreadable one. When the hour is over, each review asks
(`refresh/lead/remains.py`). The floor passes a window only if its holders all say that they lack it, or its whole crew has answered and it still
cannot be sealed. A failed call keeps the floor where it is, and so does a failed range. The room for aliases no longer counts those that stay
only because the floor waits, or renames would have been rejected after a few days.

**What stays.** A lead whose disk is full lets the messages go. Keeping them would refuse every new message for good, and one chat user who could
make a range fail could then stop the cluster. That test is expected to fail. Keeping only the one range was not built: the floor is one number
that sealing, repair, erasure and backup all go by.

**Test.** `tests/refresh/test_failures.py`: a range that is cured hours late, windows that are unreadable for hours, and windows that are lost.

**Cost.** While a range keeps failing, no message leaves the disks, though none can be read past `--retain`. Status reports it all that time.

## A window that came back stopped expiry for good

**Found by** the tester of fixes to saving, a model. Two disks were lost with an open window, and the third came back with an earlier,
sealed window of that lane. Its messages were never counted, and nothing ever expired again.

**Cause.** A review tried only each lane's newest missing window, which was lost, so it queued no reissue. The floor waited for any
missing window that could be read. Before the fix above, that window expired uncounted.

**Fix.** The check that holds the floor now names the window that it waits for. If that can be read, the ranges that miss it are queued.
Each review also tries a lane's oldest missing window, so this case does not wait for the floor. Trying all of them at every review would cost
a call for each retained window of each lane that is down.

**Test.** `test_a_window_that_comes_back_is_counted_although_its_lanes_others_are_lost` in `tests/refresh/test_failures.py`.

**Cost.** A review makes up to twice as many calls for a range with gaps. A window between two lost ones is counted only an hour after it would have expired.
