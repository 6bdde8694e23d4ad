# Admission under overload

## The problem

A node took every live body at once. With senders that never back off, each call came to outlast its sender's 15 s, and [nothing was acknowledged](bugs/an-overloaded-node-acknowledged-nothing.md).
The trial `overload` ran beside that cliff. It lasts for three results, so each second by which a result is late adds to what must be reissued, read back and audited.

## How much is let in

| Option | Why we did or did not choose it |
|---|---|
| A fixed bound on live bytes | What one slow core saves in 5 s, a large machine saves in 20 ms. Not built. |
| Let nothing in while the oldest save is slow | It says nothing until a whole burst has been let in, and then does so again. Not built. |
| **Bytes under way, times the aim, over the time that a save took** | Each save gives a whole estimate, so no round needs to be counted. |

A simulated node that saves 8 bodies a second, with 200 relays, showed three mistakes in the first version.

- It grew the limit from what was under way when a save ended. In a queue that includes what came later, so the limit swung between 4 and 17 MB, and a quarter to three fifths of the work was lost. It now grows from what was under way when the save began, and holds within 3% of the aim.
- Requests waited for up to 15 s, and got their turn just as their senders gave up. A tight queue keeps them for 3 s.
- A refused batch is over 10 s old when it comes again, so it is backlog. That queue needed the same limit.

A refusal that is answered at once comes straight back. At 20 a second for each node they were a third of the trial's requests, so past 5 a second they are held back.

## The result's share

Less intake did not by itself make results prompt. A timeline showed that a refresh of the trial needs 0.5 s of CPU, in about 70 rounds and as many other steps. Each waits for the slowest node's loop, which the small
batches and the queries keep busy. Queries that had been let in before the shedding ran on for up to a minute.

Each row is one run, on a core that a full run of the tests also used, so only large differences mean anything.

| Build | Lag of results, s | The overload lasted |
|---|---|---|
| The limit alone | 20 to 26 | Over 83 s |
| The limit, and no queries at all, as an experiment | 9 to 18 | 63 s |
| The limit, and records pause for a late result | 11 to 19 | About 65 s |
| The limit, the pause, and queries are ended | 8 to 11, and no range was passed over | 42 s, and the cluster was healthy 3 s later |

Only a node that refuses live records pauses, or ends queries. Each window takes only so much backlog, so a pause would lengthen a backlog by as much. At first every node that shed work paused for an overdue result.
In a run of `short-of-cpu` on a very slow core, small batches then took 10 s, and in the end nearly all passed their sender's 15 s. We had no run without the pause beside it, but it can only have added to that.

A reissue that began beside the refreshes then took the lag from 6 or 9 s to 15 or 26 s, and the overload lasted 79 s. With reissues put off it lasted 58 s, with lags of 8 to 15 s. The machine had four times as much work as cores in both runs.

With 600 relays that never back off, three nodes on one core acknowledged 15,000 to 43,000 lines a second in each 10 s of the 200.

## What it costs

- While a node refuses live records and the newest result is due, an acknowledgement can take 3 s longer. A refusal can take 7 s longer.
- A fresh node lets in 16 MiB of live records at first, and needs a round of saves for each doubling. We have not timed ingest or a large catching up with the limit.
- Bodies of up to 16 KiB are not limited, since refusing one costs what saving it does. So on a core that is slow enough, small batches alone can still outlast their senders. Requests that a front serves are limited, but do not pause.

## What stands in the way of `short-of-cpu`

Its batches are all small, so admission does not touch them. The nodes take 60 to 75% of its core, and etcd 12 to 17%. By CPU time, no task of a node's loop has over 8%: the row index, the search for twins and the answers to other
nodes' calls have 7 to 8% each. A wide margin needs everything to cost about half, so it keeps its excuse.

One run misled us. Under `chrt --idle` the nodes left that policy when they first shed work, and so ran ahead of etcd and never seemed late again. A node now keeps a policy that it was given.
