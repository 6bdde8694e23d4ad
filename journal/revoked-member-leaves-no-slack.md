# One lost disk ends the ledger while a revoked member is out

**Found by** the tester of the fixes to hosts, a model. After `nodes renew` of one of three etcd hosts, and before that host
had started on its new folder, another host lost its disk. The ledger never came back. The manual admitted the same of a drain.

**Cause.** A revoked member is removed from etcd, which leaves two members that need each other. The survivor has every write,
but no quorum with which to add anybody.

**It is still open.** Keeping the revoked member listed is no way out: etcd does not check the members that it calls, so the host
would go on receiving the log. `--force-new-cluster` on the survivor drops entries past its recorded commit index, and the last
of those may have been acknowledged. What is left to try is to raise that index in the survivor's log first, which is safe with
two members, since each has every committed entry. I have only reasoned about these.

**Test.** `test_the_ledger_outlasts_a_lost_disk_while_a_revoked_member_is_out` in `tests/ledger/test_members.py` is expected to fail.
