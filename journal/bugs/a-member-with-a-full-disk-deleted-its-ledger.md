# A member with a full disk deleted its sound ledger

**Found by** a model that tested the ledger. With one member's disk full and another's put back to an old image, none of
5,880 acknowledged messages could be listed.

**Cause.** The supervisor counted every failed start of etcd against the disk. A failure put the member last in the
order of starting, so the two stale members made a quorum. It then made the member delete its disk and join them. A
busy port, too few files or a wrong etcd did the same. A supervisor also wrote its list of revoked certificates as it
started, so on a full disk it ended without a word.

**Fix.** After a failure the supervisor runs etcd on a blank disk in the same folder, and checks the client port and the
room for a copy of the database. The failure counts only if all of that works. Matching etcd's error texts was the other
option. It would need a list of causes for each version of etcd, and any cause that the list lacked would cost a disk.

Three more rules hold if that test is ever wrong. A disk is renamed and not deleted until the member has served again.
A member does not join a quorum that has committed fewer entries than it has. No new ledger is made while a disk is set
aside. A member also compares etcd's versions before it joins, which was tested only with a stand-in.

**Cost.** A member with a bad disk rejoins about a second or two later, and needs room for both copies meanwhile. While
the member with the longest log cannot start and no quorum runs, the ledger is down. It used to go on without that log.

**Left.** Without a quorum, an etcd that is too old for its disk still counts as a fault of the disk. A member that
is ahead does not remember so, and would join once the others had committed as many entries as it has. Nodes that saw
the lost writes stop, so that is slow.

**Test.** `tests/ledger/test_hindered_members.py`.

**A race in the fix.** A model that tested it freed the port just after a start had failed on it. The machine then looked sound, the failure counted against the disk, and two stale members formed a quorum.
The first failure after an obstacle no longer counts. An obstacle that is gone before it has ever been seen still does. No test of the suite aims at that moment.
