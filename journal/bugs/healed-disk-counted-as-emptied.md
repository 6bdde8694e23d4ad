# A disk that had healed counted as emptied at its next start

**Found by** a model that tested saving and sealing. Two nodes each met rot once and healed. A later clean restart lost all 3,000
messages in open windows.

**Cause.** The database that replaced a damaged one had no count of lives, and only a start wrote that.

**Fix.** A running node gives the new database its count, and an empty batch for each window that is now short. So later lives
know just those windows as damaged.

**Test.** `test_a_file_damaged_while_in_use_never_passes_for_whole` in `tests/windows/test_store.py`.
