# A watch passed over expired windows without counting them

**Found by** a model that tested casework. A watch that had fallen behind expiry said that it had given up none.

**Cause.** The watcher began at the floor, and a lane took a window that expired meanwhile for empty.

**Fix.** Both now count as given up.

**Test.** `tests/casework/test_watch_counts.py`.
