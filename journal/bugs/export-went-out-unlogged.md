# An export could go out unlogged

**Found by** us, and admitted in the manual. An export went ahead if its audit event was not written in 3 s, and a
read's event was lost if its node was killed just after answering.

**Cause.** Reads did not wait for their events, and the wait's outcome was ignored.

**Fix.** Every answer waits for its event, and an export is refused with 503 if the event is not in the ledger in time.

**Test.** `test_an_export_goes_out_only_once_it_is_logged` in `tests/access/test_audit.py`.

**Cost.** The first of each kind of read in a minute waits for one write. A read still goes out after 3 s, so that a
full ledger does not hide the results, and its event is written later. The event of a refused export is written later
too, with the status that it would have had.
