# A power cut that tore only unsynced bytes left open windows missing

**Found by** a model that tested saving and sealing. 49,771 of 66,600 acknowledged messages could not be read, although each was
whole on the disks.

**Cause.** A node did not know how far a log had been confirmed, so it guessed from the shape of the log's end. Pages that reached
the disk out of order looked like damage.

**Fix.** Each commit notes the log's count of batches after the log is synced. Nothing beyond that count is damage.

**Test.** `test_a_batch_that_a_power_cut_tore_is_no_damage` in `tests/windows/test_batch_logs.py`.

**Cost.** One more sync for each commit to a large window. [The design](../read-errors-are-not-damage.md) has the figures.
