# Two etcd members that joined together hung

**Found by** the tester of hosts, a model. Two of five members were restarted at one moment, and in 2 of 5 runs neither
served again.

**Cause.** A start had no time limit. My reading, which I did not confirm in etcd, is that each new member asks every
listed member for its version, and the other has opened its port but does not yet answer.

**Fix.** A member that does not serve within 15 s, while the others have a quorum, is killed and started again. The
limit differs by 3 s between members, so that two do not meet again, and doubles each time, so that a large ledger can
still be copied. Members with good disks no longer join anew at all.

**Test.** `test_a_member_whose_start_hangs_beside_a_quorum_is_started_again` in `tests/ledger/test_members.py`. It
stands in for the race with an etcd whose first start sleeps.
