# A hidden crowd's row opened when its last version expired

**Found by** the test that compares verdicts with a model, when it was run with two periods in each range.

**How it showed.** After the test's leap of nine days, a crowd that had always kept to its rule had an open row with no version, which was still there 6 s later. Three of ten runs failed, and one was examined. There an earlier range with that crowd had been published after the leap, so that version was retained while the crowd's last one was not.

**Cause.** Probably the queue asks for the rule of the row's own version, which has gone, while the later version keeps the row.

**Fix.** None has been tried. The suite runs the model with one period in each range.

**Test.** None yet. Give `test_reports_the_queue_exports_and_events_agree_with_a_model` in `tests/casework/test_ban_list.py` seed 3, `every_s=450` and `steps=2` to see it.
