# A restart, then another failure

## The problem

A restarted node cannot tell whether its disk is whole, so the design lets it take writes but never vouch for a window
that was open. That window then seals only if both of its mates answer. The design counts "a restart and a dead mate"
as two faults.

The first run of the refresh benchmark showed what that means. It killed a node, started it again, waited for
`/healthz`, and paused that node's neighbour at the end of the same window. At no moment were two nodes down. The
result came 13.2 s late, with 2 windows missing and 98.7% of the messages. Every rolling upgrade would open the same
gap for up to 150 s behind each node, and two wiped disks in one window could lose a record outright.

## Options

| Option | Outcome |
|---|---|
| Leave it, and tell operators to wait a window between restarts | 400 nodes would take 17 hours. |
| On a clean stop, leave a token on the disk and in the ledger; vouch if they match | Helps upgrades, and not crashes. Not built. |
| Copy the window from both mates, then vouch | Loses data, as an exhaustive search of an early model showed. |
| **Begin a new epoch, copy, then vouch** | Kept. |

The plain copy fails like this. A confirms a batch and loses its disk. A restarts and copies from B and C, who have not
got the batch yet. It reaches B, the owner now has two confirmations, and it acknowledges. A and C both vouch, and the
seal lacks the record.

The fault is that A's old confirmation still counts. The general cure is for each reply to carry what its sender knows
of everyone's restarts. One counter is enough here, because the ledger can order them. The restarted node raises the
calendar's `epoch`, and a mate lets itself be copied only once it has seen that epoch. A confirmation carries the
member's epoch, and two count together only if they are equal. Any acknowledgement that leans on A's old confirmation
therefore has its other copy from before the catch-up, and the catch-up read it.

It costs an integer in each append, one ledger write for each restart, and a retry for the few batches that straddle
the change. `/healthz` waits for the catch-up, so "start it, wait until it is ready, go on to the next" is safe.

## What is left

Catching up needs both mates, unless [one has been away for a few seconds](bugs/restart-beside-a-dead-mate.md).
