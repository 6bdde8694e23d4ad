# The pace of fault trials on a slow machine

A trial has 2 s windows and 6 s periods on the wall clock. On a virtual machine whose host took a fifth to a third of its time, and
beside a second run of the tests, six of the first eight trials gave up waiting for a healthy cluster. Their refreshes took up to a minute.

To see whether the fixes had caused that, `quick-results` ran once on each release, side by side on that machine. Both passed and
both shed work. Release 0.5.0 used 507 core-seconds, and its longest refresh took 44 s. The new code used 441 and took 29 s.

| Option | Outcome |
|---|---|
| Wait longer | Not tried. A cluster that cannot keep up falls further behind, so no wait is long enough. |
| Run fewer trials at once | Not tried. The 68 trials would take over an hour. |
| Excuse a time-out | Rejected, since an excused trial has no read-back. |
| Stretch time on a slow machine | Chosen. Windows, periods and waits last twice as long, each window has the same traffic, and every check stays. |

Each trial times a short loop to choose its pace. The price is that a slow machine no longer shows how the cluster copes with 6 s
periods. That a cluster which is short of CPU falls behind is still [an open bug](../docs/known-issues.md#delays-and-refusals). The loop's
limit of 0.65 s is an estimate. The slow machine took 1.1 to 1.4 s, and no fast one was measured.
