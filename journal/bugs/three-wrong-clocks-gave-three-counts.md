# Beside three wrong clocks, periods, a long result and a query had three counts

**Found by** a model that tested counting. One range had 2,214 messages as a long result, 2,207 as a query and 2,218 in its quarter hours. Its records were not kept, so we cannot say which of the two causes below it met. Each gives differences of that size.

**How we looked.** We counted drawn chat outside a cluster, by quarter hours, by hours and whole, each with the slots that a cluster would read. We then counted it whole once more, measuring again as a query does. Each scene had three wrong clocks and up to about 1,200 messages.

| Scenes | Quarters, hours and the whole differ | Measuring again differs |
|---|---|---|
| 88 with errors that last throughout | 0 | 0 |
| 100 with errors that may pass or drift, in which most of each message's relays are right | 0 | 1 |
| 100 with passing errors, and messages that only wrong clocks saw | 8 before the fix, and 0 after | 9 |

## A range corrected a stamp without reading its copies

**Cause.** A range takes in a message that only a wrong clock saw, if the stamp lies in it once the error is off. It read that stamp's slot, but not the stamp's own copies. A range that holds one of those has them all, so it may give the message another time, and both counted it. The more cuts a time has, the more is counted twice: one scene had 1,072 messages in its quarters, and the true 1,066 as a whole. Steady errors hide this, because their links make every range read those slots anyway.

**Fix.** Such a range also reads across the links of those stamps, and where another wrong clock would have put their copies within a horizon. A new link has it made again. With one wrong clock and no twins, it reads no more than before.

We also thought of letting a copy that can be corrected always give the time. That does nothing where the other copy's relay is held to be right, which is the case that occurs.

**Test.** `test_a_range_that_corrects_a_stamp_reads_its_far_copy_too` in `tests/identity/test_readers_agree.py`. Its quarters had 72 messages for 71.

## A query measures its whole range at once, which is still open

**Cause.** While any record that a query or a listing reads is new to the lead, it measures its whole range again. A verdict on a clock depends on the range, so an hour at once gives another table than its four periods. That changes a count where a relay cuts texts, errors pass or vary, and few relays see each message. It ends when the lead has read those records.

**What we tried.** The plain mend is to measure only from the first new record. But neither table is the better one. In the nine scenes above, measuring again was further from the truth in seven. In twenty scenes with two relays for each message, it was nearer in nineteen, and the periods were up to 18 of 400 too high. So that mend would make the readers agree by making some queries worse, and we left it. The real fault is that a period with few ties and no majority cannot place a passing error.

**Test.** `test_a_range_that_measures_again_counts_as_its_periods_do`, in the same file, is expected to fail.

**The first fix was taken back.** It had a long result count five of twelve hours again where it had counted four. And in the first full run with it, [reissues stopped after an upgrade](reissues-stopped-after-an-upgrade.md).
We could not rule out that it was the cause. It is commit f73795eb, and its test is now expected to fail.
