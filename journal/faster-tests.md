# Making the tests faster

All tests of release 0.6.0 took 37 minutes on 32 cores, and 57 on a slower machine. The aim was 20, with every fault trial's load, seed and limits left alone.

## Where the time goes

Nothing recorded what a test costs, so a small plugin now does. The figures are from single runs on a machine that had other work, so they are rough.

| Tests | Number | CPU, in core-minutes |
|---|---|---|
| Fault trials | 73 | 197 |
| The simulator and the detector, which only compute | About 2,000 | About 60 |
| The rest, most of which start processes | About 6,200 | About 175 |

That is 13.5 minutes if every core were always busy. There is no hot spot: the dearest file takes 7% of the other tests' CPU, and a node's profile in a trial is flat.

## What was tried

| Change | Outcome |
|---|---|
| Let Python cache its bytecode. The environment forbade that, so each of thousands of processes compiled the source again. | Kept. It was not timed by itself. |
| Build each earlier release once, and not in each test | Kept. A build takes about 10 s. |
| Run lint and the demo beside the tests | Kept. They are no longer on the critical path. |
| Start a trial when there are cores for its nodes, in place of eight at once | Kept. All trials took 14 minutes beside the other tests. One of them, on a single core, takes ten. |
| Run all other tests at idle priority beneath the trials (32808e95) | It lost. The run took 24 minutes. Tests whose processes wait for each other took up to six times their CPU, and the day-long siege passed its limit of 600 s with 156 s of CPU. |
| Run only the tests that compute beneath the trials, and the rest afterwards | Chosen. Those tests lose little to being preempted, and no test that waits on a clock is starved. |

I had expected idle priority to be free. It is for a process that computes, but a chain of short steps waits for an idle core at each one.

## A trial that was slow for another reason

`region-lost` on etcd passed its limit once, although its analyses took under a second. Every ledger call took 0.5 s, where 0.1 to 0.3 s was possible, because most nodes were using another region's etcd member.
Release 0.6.0 did the same. A node was meant to move to a near member, but that had two faults. A late answer from the far member took it straight back. And it moved only to a member within 20 ms, which the trial has none of.
It now moves to whichever member is 20 ms nearer than its own. In two runs, all twelve nodes ended on their own region's member. With only the first fault mended, two runs of three still had a node on a far one.

## What is left

The run is still over 20 minutes, because its two halves follow each other. Reaching 20 needs less work, and not a better order.

- Each trial runs `shoal verify` up to 16 times, in a new process each time. That was about a quarter of one trial's CPU.
- A node takes 1.4 s to import its modules, and the tests start thousands. Forking them from a warm parent was not built.
- Tests of verdicts, search and erasure need real clusters until the simulator has those parts.

## After the new refresh

The trials now take more CPU, since each node polls, makes early passes and indexes rows. With 0.6 cores a node and the computing tests beneath them, the machine was saturated, and `overload` passed its limit of 600 s while it was verifying.
So a trial now waits for 1.2 cores a node, and the computing tests follow the trials. No trial's load, seed or limit changed. That makes the whole run longer, and it has not been timed.
