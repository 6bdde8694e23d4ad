# Two additions were written below format level 4

**Found by** us, on reading the fixes. The ledger's entry `wrote/NAME`, and the `epoch` of `Peek` and `OpenSlots`, did not wait for
`shoal upgrade --finish`, as new formats should.

**What was tried.** Sending the epoch only from level 4 loses a protection. In the simulator, with rebuilds not counted as at level 3,
a node was rebuilt while its old machine ran on without the ledger. The new one began an epoch to catch up. The old one refused a peek with
that epoch, and vouched for its window when the peek had none. And `wrote/NAME` is what shows an old ledger once other nodes have written past it. So
both stay, and `docs/internals/protocol.md` says so.

**The check.** Three real hosts of 0.3.0 on etcd were upgraded one at a time, with late records waiting in an open window. Every query and listing
that was answered was right, also when only one new node and the old one ran, so that the old one's answer to a peek was needed. All three then
went back. With the entries in the ledger, 0.3.0 counted, verified, erased, took a backup and restored it, and both clusters were upgraded again.
It was one run.
