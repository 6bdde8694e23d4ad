# A restart and one lost disk ended the ledger

**Found by** the tester of hosts, a model. One etcd host restarted on its good disk, another was lost just then, and the
ledger never came back, even with `--trust-disk`.

**Cause.** A member that found a quorum always left the cluster, wiped its disk and joined anew, because it cannot tell
an old disk from a good one. Between leaving and catching up, the ledger had two copies and needed both.

**Fix.** An old disk is dangerous only while some acknowledged write depends on it. So the returning member first has
the others commit an empty entry while its own etcd is stopped. Every earlier write is then on a quorum that excludes
it, and it can start on whatever disk it has, like a member that lags. It takes a new identity only if the disk is
blank, if etcd fails on it, or if the cluster no longer lists it. etcd does fail on an old disk when the leader
remembers a longer log, and that disk is the one bad disk that the promise allows.

**Test.** `test_a_restart_and_the_loss_of_another_disk_just_then_lose_nothing` in `tests/ledger/test_members.py`. The
test that every returning member gets a new identity now takes a follower with a bad disk, and a new test returns a
leader with an old disk beside a lagging member.

I reasoned about three other ways and ran none. Adding the new member before removing the old needs a second peer port.
Keeping the old disk aside does not help, since its identity has been removed. `--force-new-cluster` on the survivor can
drop an acknowledged entry whose commit it had not heard of.

**Cost.** A restart no longer empties a member's write-ahead log, which the manual gave as the way to remove an erased
name from it. Erasing has to do that itself.
