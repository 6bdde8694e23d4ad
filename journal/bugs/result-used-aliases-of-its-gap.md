# A result used the aliases of a window that it listed as a gap

**Found by** the simulator. After a growth, a version had 232 users and the central run 273.

**Cause.** Several lanes read a window from before the growth. One could not read its messages and dropped its aliases, while another kept them. A query did the same with no growth, since it reads all aliases before any messages.

**Fix.** A job whose result has such a gap is run again, with every lane told to pass over it. That costs a second analysis, only while a window is lost.

**Test.** The test of a gap in `tests/identity/test_on_cluster.py`.
