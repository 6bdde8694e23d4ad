# One stale read from etcd would have stopped a node

**Found by** a model's review of the code as a lead. etcd's own tests found that a leader which was paused can answer a
linearizable read with old data ([its report](https://github.com/etcd-io/etcd/issues/20418)).

**Tried.** I paused the leader of etcd 3.4.23 for 2.6 s, 100 times, under reads and writes on every member. None of 126,998 reads was stale.

**Fix.** A node that did get one would have taken it for an old ledger, and stopped. It now sends a write that changes nothing, which goes
through the log, and stops only if that answer is old too. Otherwise it reads again. A stale read that is still newer than all that the node
has seen cannot be noticed, short of making every read a write. Only a newer etcd closes that.

**Test.** `test_one_stale_read_is_asked_again_and_is_not_taken_for_an_old_ledger` in `tests/ledger/test_gateway.py`.
