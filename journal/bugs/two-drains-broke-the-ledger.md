# Two drains revoked two of three etcd members

**Found by** the tester of hosts, a model. Two drains that finished one after the other each revoked a member, and the
ledger stopped for good. The tester also noted that `renew` never asked whether the ledger could spare a member, and
that a drain from a client's folder skipped the check.

**Cause.** The check read the status, whose list of members that answer is kept for five seconds.

**Fix.** The ledger's table of certificates now refuses, in the same write, any change that leaves too few unrevoked
members, whoever asks. The commands also wait out the status's five seconds before they count the members that are down.
A drain that must leave its member running exits with 1 and can be run again. `renew` makes the same check, unless the
ledger has one member, and a drain from a client's folder is refused for a host with a member.

**Test.** `test_two_drains_never_take_the_ledgers_quorum` in `tests/access/test_leavers.py`, and the last three tests in
`tests/cli/test_host_folders.py`.

**Cost.** Each check takes five seconds. A drain of an etcd host makes two. At first one look decided, and a
sound drain was refused while the members restarted in turn after an earlier revocation. It now looks for 35 s before it refuses.
