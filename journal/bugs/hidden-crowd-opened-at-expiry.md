# A hidden crowd's row opened when its last version expired

**Found by** the test that compares verdicts with a model, when it was run with two periods in each range.

**How it showed.** After the test's leap of nine days, a crowd that had always kept to its rule had an open row with no version, which was still there 6 s later. Three of ten runs failed, and one was examined. There an earlier range with that crowd had been published after the leap, so that version was retained while the crowd's last one was not.

**Cause.** The queue asked for the rule of the row's own version, and that decision expires with the version. A later reissue keeps the row, and so does any long result that has the crowd.

**Fix.** Such a row goes by the newest retained version in which a rule hid the crowd, unless it has escaped since.

**Test.** `tests/casework/test_hidden_at_expiry.py`. The model with quick results is not in the suite, since it does not wait for all of their reissues.
