# Fault trials on a slow machine

A trial has 2 s windows and 6 s periods on the wall clock. On a virtual machine whose host took a fifth to a third of its time, and
beside a second run of the tests, six of the first eight trials gave up waiting. Their refreshes took up to a minute.

To see whether the fixes had caused that, `quick-results` ran once on each release, side by side on that machine. Both passed and
both shed work. Release 0.5.0 used 507 core-seconds, and its longest refresh took 44 s. The new code used 441 and took 29 s.

| Option | Outcome |
|---|---|
| Double the windows, periods and waits on a slow machine | Every trial held, except `short-of-cpu`, which is excused. We took this out again, because it mends a failing test by lightening its load. It also hid [a wrong count](bugs/an-owed-reissue-never-came.md), which then showed at the full pace. |
| Excuse a time-out | Rejected, since an excused trial has no read-back. |
| Run the trials by themselves, with four to six cores each | Chosen. No trial's timing, traffic or checks change, but the whole run takes longer. |

Eleven trials then ended at the full pace, five at a time, but still beside twelve workers with other tests. Eight held, `short-of-cpu`
ran out of time, and one showed that wrong count. In `only-copy-away` the cluster had fallen behind and skipped the fault's period,
so the trial looked for missing windows in a later one.

With six cores each, the 69 tests took 27 minutes, and two failed. Both were bugs of the product:
[a backlog starved queries of memory](bugs/a-backlog-starves-queries-of-memory.md), and a query counted a window without its aliases.
With those fixed, four ran at a time on twelve cores. All held but `short-of-cpu`, and only `hubs-fail` used over half of its patience.
So each now gets four cores.

This is still a lighter machine than the twelve workers of release 0.4.0 made. The trials have not been shown to hold under that load, and a slow catching up may hide there.
