# Full runs of the tests, and why they failed

Ten tests had failed in six full runs, and none twice. So mending the last failure never gave a green run. This entry lists each failure with its cause, and what the suite costs.

## The ten earlier failures

| Test | Cause | Now |
|---|---|---|
| The trial `overload` | [A node took every live body at once](bugs/an-overloaded-node-acknowledged-nothing.md), so a slow core lengthened the overload, and all that followed it. | Mended in the product, by [admission](admission.md) |
| Rules and searches through an upgrade | See below. | The test was wrong |
| The model of the ban list, with seed 5 | A long result expired between two of its calls. Reading it showed [two more races](one-log-of-decisions.md), and no wrong ban. | Mended in the test |
| The trial `short-of-cpu` | The cluster [listed its load as an outage](bugs/load-was-listed-as-an-outage.md). | That is mended. It can still run out of time, which is excused. |
| The trial `drain` | A node that left during a refresh was waited for, and never polled. | Mended in the product |
| The aliases of a gap from before a growth | [A restarted owner made the lost window again](bugs/a-restarted-owner-made-a-tests-lost-window-again.md). | The test was wrong |
| A revocation beside the operator's folder | It deleted the folder while hosts wrote there. | It now renames the folder in one step |
| The trials `third-lost` and `lead-killed-3` | [They were starved](trials-that-ran-out-of-time.md), and slowness adds to a trial's work. `shoal up` could also hang when told to stop. | The hang is mended, and the margins are wider |
| The trial of corrupt files | [A flipped bit made a window that never was](bugs/a-flipped-bit-made-a-window-that-never-was.md). | Mended in the product |

Most of those runs left no output. So several causes are races that give the same symptom, and are not proven to be what that run met.

### The test of an upgrade

It passed 13 times of 13 with stalls and frozen processes, so we scripted the faults instead. With the node that looks after the watches paused for 8 s, the watch counted 40 of 80 messages.
That duty had passed to the node that still ran 0.6.0, which reads each link in one way only, as the manual says. The test had upgraded that node just before, and a node can be marked away some seconds after it has stopped.
An upgraded node cannot keep an old one from taking the duty. So the test now upgrades the nodes in the order in which they take it, and passes with either of two nodes paused. It also waits for windows that must be searched again.
A model that did not write the change found it stricter, except that the watch is no longer made while an old node has the duty.

## Runs since

| Commit | Minutes | Failures |
|---|---|---|
| e5eb23cd | 61 | Six tests, because [Debian's Python misread some patterns](bugs/debians-python-misread-links.md). `long-backlog`, because [every refresh evicted the one query](bugs/every-refresh-evicted-the-one-query.md). `folding-beside-erasure-and-backup` passed its 600 s while it was being checked. |
| f56c9324 | Stopped after 10 | `split`, because [a mate was asked the wrong question](bugs/a-mate-was-asked-the-wrong-question.md). |
| 42ec9d7e | 42 | `small-rolling-upgrade`, because [reissues stopped](bugs/reissues-stopped-after-an-upgrade.md). `folding-beside-expiry`, with [messages under an earlier holder](bugs/a-renames-later-report-outlived-its-first.md). It and `outage-longer-than-retain` also audited versions whose far copies had expired, which `verify` rightly refuses. The audit now passes over those. The test of a stalled feed took its traffic from the time of day, and at 5 of 45 times that we tried, a relay had too little to send. It now expects a full share of batches only from a relay that has that many. |
| 9b4a4f94 | 37 | `region-lost-etcd`, because the trial chose a port for a delaying proxy that something else then took. A new benchmark was missing from the list of those that run in tests. The client had begun to import NumPy, through the module that knows repeated calls. |

The first run shared its machine with about seven cores of other work. In the last of its trials, acknowledgements took 1.3 to 1.9 s, so every batch was sent through three nodes, and settling and reading back took 300 s.

## Where the time goes

| Stage | Minutes | Core-minutes before | With Debian's Python, and no collection during imports |
|---|---|---|---|
| Fault trials | 40 | 540 | 398 |
| Tests that only compute | 6 | 100 | Not noted |
| The rest | 15 | Not noted | 219 |

The figures are from one run each, on two machines. In the run of 42ec9d7e, the three stages took 25, 4 and 12 minutes. The aim of 35 minutes is missed because of the trials. They run on the wall clock, about five at a time, and fail if they are crowded. In the first run, they added up to 157 minutes.

The host took 1% of this virtual machine's time while all cores computed, and 20 to 29% during the trials. So it is waking cores, forking and syncing that are dear, and not computing.
The profile of a node in a trial is flat, and we found no one cause for what this release takes beyond 0.6.0.

The longest trials now start first, since one had run alone for the last five minutes. Each run lists the tests that came closest to a time limit.

## Tests that can still fail

All but the trials also ran once on a machine with four times as much work as cores. Two assumptions of tests were mended for that: that a command's first try gets no 503, and that a member with a rotten disk is still running at the last try.
A siege and a long query ran out of time, and the benchmark of stragglers found its counts wrong, which we did not follow up. One cluster could not start again because its port was in use. Nothing holds a cluster's ports between two runs of `shoal up`.

With three processes in ten frozen again and again, the test of an erasure on the wall clock once waited 120 s in vain for its hashes to expire. Its refreshes took longer than its period of 2 s throughout.
An old reissue probably starved, and held expiry back. That is not confirmed. Without freezing, the wait takes a tenth of its limit.
