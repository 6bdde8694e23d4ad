# A first result that counted too many was never reissued

This bug is open.

**Found by** the trial `folding-beside-expiry` on etcd with seed 1, once, on a machine that was short of CPU.

**How it showed.** After the cluster had settled, the newest version of the last range with traffic counted 245 messages, and not 242. It was that range's first result. The two ranges before it were reissued for late records, but it was not.

**Cause.** It is not known, and nor is whether release 0.5.0 does the same. The trial retains messages for only 24 s and reissues ran later than that, so the windows with the earlier copies may have expired before the range's turn.

**Fix.** None has been tried.

**Test.** None repeats it yet.
