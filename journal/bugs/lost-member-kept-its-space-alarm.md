# A lost etcd member kept the ledger full

**Found by** the record tester, a model. etcd reached its quota, and the host whose member had raised the alarm was killed. Two of three
members ran, but every write was refused until that host was back. The tester also read that doubling the quota with a member down
would stop the other two, and a test showed that it did.

**Cause.** Any member's alarm stops all writes, and a member cleared only its own, or that of one which was no longer listed. To double
its quota, a member stopped and went through the rules for a cold start. Those wait for word from every member when there is no quorum.

**Fix.** A member that has made room clears every alarm but those of members that serve. That is safe, because a member that comes back
full raises its alarm again. It doubles its quota by starting again on the disk that has just served, as it does after a revocation.

**Test.** `test_the_alarm_of_a_member_that_is_down_is_cleared` in `tests/ledger/test_etcd_space.py`, and the case with a member down
of `test_a_full_etcd_takes_writes_again_and_loses_nothing`.

**Cost.** While etcd is full, a silent member adds 2 s to each attempt to clear the alarm.
