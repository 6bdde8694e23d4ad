# One lost disk ended the ledger while a revoked member was out

**Found by** the tester of the fixes to hosts, a model. After `nodes renew` of one of three etcd hosts, and before that host
had started on its new folder, another host lost its disk. The ledger never came back. The manual admitted the same of a drain.

**Cause.** A revoked member is removed from etcd, which leaves two members that need each other. The survivor has every write,
but no quorum with which to add anybody.

**Fix.** Of two voters, each has every committed entry. So when its mate says that its log is gone or unreadable,
the survivor starts again with `--force-new-cluster`, and the others join it as new members
(`deploy/etcd_last_copy.py`). If its log ends with an addition that it has not applied, it needs that word from every member,
since the newcomer may have made a quorum without it.

A tester, a model, broke the first version of this. A member came back on an image from an earlier time when there were two, found its
mate of that time blank, and went on alone. The member with every write then wiped its disk to join it. So a member that has had no
quorum since its etcd started needs that word from every member too. The same tester kept a mate's etcd from starting by taking its port. I had counted
a failing member as lost, so it wiped its good disk. Now the ledger waits for such a member, until it starts or is rebuilt.

The flag alone lost a write in the test. It drops the entries past the commit index on the disk, and etcd writes that index only
with the next entry. So the supervisor first appends one record to the stopped member's log, which marks all of it as committed.
An entry that was never acknowledged may land that way, which the ledger has always allowed.

**What I did not build.** Keeping the revoked member listed would go on sending it the log. Letting the blank member start under its
old identity needs no change to any file, but it could then vote for the removed member's old disk, and found a rival ledger.

**Test.** `test_the_ledger_outlasts_a_lost_disk_while_a_revoked_member_is_out` and
`test_the_last_copy_keeps_a_write_that_it_never_saw_committed` in `tests/ledger/test_members.py`.

**Cost.** Each supervisor asks its own etcd for the members twice a second. Between the survivor's start and its mate's joining,
which is under a second, a write is acknowledged from one disk.
