# Late records expired uncounted because another window of their range was lost

**Found by** a model that tested the core. 500 acknowledged messages were in no version, and status said that nothing was missing.

**Cause.** A reissue that lacks a window of the last version is put off. Expiry waited only an hour for such a range.

**Fix.** Expiry now waits for as long as the range has late records that its newest version lacks. If the other window is gone for good, that is until an admin gives the range up. Publishing without the window would break the promise that a reissue keeps every window.

**Test.** `tests/refresh/test_uncounted.py`.
