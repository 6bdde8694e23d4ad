# A far clock was missed in a large cluster, or after a restart

**Found** by reading, when far clocks were first handled. Its copies then counted twice.

**Cause.** The lead asked only lanes 0 to 11, and a small relay may have no user there. A node that had just started read stamps for 2 s, and took the rest for absent.

**Fix.** The lanes that took very late records are asked first. A node remembers the slots that it compared with only part of the past, and compares them again when it is next asked.
Making the lead wait for the whole reading would hold up the reissues after every outage, so I did not.

**Tests.** `tests/refresh/test_clock_watch.py`. Its last shows the limit of 16 errors, which remains.
