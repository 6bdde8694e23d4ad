# After a power cut, one silent etcd member makes the rest wait

We had admitted this in the manual, and it stays. The two members that answer cannot tell these apart:

- Both disks are good, and together they hold every acknowledged write.
- One of them is old, and the only copy of a write is on the silent member.

The ledger promises to survive one old disk, so starting would break a promise in the second case, and waiting costs only time in
the first. `--trust-disk` lets an operator who knows say so. `tests/test_known_issues.py` has the test, which is expected to fail.

I looked at it again once each node [noted its own writes](old-ledger-went-unnoticed.md), since the nodes might then witness that two disks are
whole. They cannot: the node that made the missing write may be on the silent host, and its message or version may already have been shown.
