# An etcd member that kept its disk served rotten keys

**Found by** the tester of the fixes to hosts, a model. One flipped bit in a stopped member's database made a node list
none of a window's messages, with 200. [Keeping the disk](etcd-restart-gave-up-a-good-disk.md) had brought this in for
restarts, and after a power cut it was already so.

**Cause.** The database's pages have no checksums, and nothing compared a member with the others.

**Fix.** A member that returns beside a quorum starts with etcd's own check, which compares before it serves. The
supervisor also compares hashes of the keys once the member serves, and every ten minutes. If two others agree and it
differs, it joins afresh.

**Test.** `test_a_member_whose_database_has_rotted_joins_afresh` in `tests/ledger/test_members.py`.

I first asked the clients' gateway for the hash. In etcd 3.4 that hashes the whole file, so sound members differed and
restarted.

After a power cut a rotten member can still serve for the moments until all three run and it has compared. **Cost.**
Each member hashes its keys three times in ten minutes.
