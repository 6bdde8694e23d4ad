# What a reissue costs

## The problem

On 400 machines, [other work took five times the CPU of the refreshes](where-the-time-goes.md): ten whole reissues and four long passes of one hour, in eleven minutes.
Most reissues add a few hundred messages to 45 million. We wanted one to cost what had changed.

## What cannot be had

A version must equal the central run on the windows that it lists. Every message counts in the words' rates, and those set thresholds for all lanes.

| Option | Why not |
|---|---|
| Keep the last groups, and update only the counts | It is nearly always the same answer, but nothing short of the detector shows when it is not. |
| Only the lanes with late records compute, and the rest replay their payloads | The first sum's reply changes for every lane that shares a word. |
| Leave the late records to the next overlapping range | Quick results do that. With the default settings no ranges overlap, and for other settings it would break a documented promise. |

So a range whose messages have changed runs the detector again, on its warm process if that is still there. What can be cut is how often.

## Where the reissues came from

We listed each job of `python -m benchmarks.close --nodes 2 --own-times`, with what had queued it. We had expected one reissue a period, and with the default settings there was one.
Most of those stopped after counting, since nothing had changed. They took 10% to 15% of a refresh's CPU, and one that ran the detector took 90%.

With `--every 150` there were **eleven a period**. A result that has taken any message over queued every range since the start of its look-back, and with one slow clock every result has. Quick results
queued their tiles in the same way, after every refresh. Such a reissue publishes nothing, so no log or test had shown it.

A range can have counted the copy of a later message only if the two lie on either side of its end. The range that starts at that end then has the message, and says so. So only that one needs to queue it.
If it was skipped, the next result does.

## Each change's own gain

| Change | Measured with | Before | After |
|---|---|---|---|
| Only a range's successor queues it for copies | That benchmark with `--users 1000 --every 150 --refreshes 12`, once each. Both published the same number of versions, with exact counts | 11 reissues a period, and 21.0 s of their CPU | 3, and 9.8 s |
| A range whose late records keep coming waits for half a horizon | The simulator, with quick results and a late record in each of 24 periods | 24 reissues | At most 4, and the last still within two periods |
| A range that awaits a slow clock's copies is not reissued before they have been read | The simulator, with quick results and late records while it waited | A reissue after the next refresh, and another when the wait ended | Only the second |
| A long pass is followed by nine times its length of rest | Only by a scripted test. The passes on 400 machines began about every 100 s | Without pause during a backlog | A tenth of the time |
| [No refresh ends a reissue](scheduler.md) | Seeded scripts | The one that was running was lost | None is |

The first does nothing for the default settings, and the next two only apply where a horizon is over four periods.

## First results come first

A reissue's analysis stands still during a refresh, and its publication waits for the refresh's. One that would run into the next refresh is not begun. What remains is that
a cluster whose refreshes follow each other without a break lets one reissue or review be written between two of them. That took 0.1 to 0.2 s on 400 machines. Without it, late records would never reach a version.

Backlog had a throttle that never lifted, since it gave way to refreshes and one was always running. It now gives way for the first fifth of each period. We did not measure that under load.

## Publishing

On 400 machines, naming the groups took 0.04 to 0.30 s, storing the result 0.02 to 0.13 s, and the write 0.025 s. Three of five first results took over 0.1 s to store, which was how long they waited for a third copy.
That wait is now 0.02 s, and repair lists a holder that comes later. The links to those three nodes are opened during the analysis. The one or two scans of the ledger that find the unsettled ranges now run beside naming and storing.
These three were not timed apart. The close itself reached 90% of the machines in 0.10 s, so we left it alone.

## What remains

With wrong clocks, nearly every range at full size gains a few messages after its first version, and so is analysed twice. A reissue that is published also has the range before it counted again, for nothing as a rule.

We looked again for a way round both. Stopping after the screen when its shortlist is unchanged would give the same groups nearly always, but rates and thresholds move with every message, so it is a guess. Skipping the range before
when the number of messages taken over is unchanged would gain nothing at full size, where that number changes with any late record of a slow clock. By the measured 300 s of CPU, one reissue in a default period is under a thousandth of 400 cores, and with a result every 150 s it is half a percent.
