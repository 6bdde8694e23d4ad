# A drain that was refused still cost the ledger its member

**Found by** the lead, who ran the cases of earlier fixes again. It failed in two runs of four.

**How it showed.** Two of three etcd hosts were drained with `--no-wait`. The command that was to finish the second said that the ledger would stop, and offered `--keep-etcd`. As soon as a new machine had taken the first one's place, the cluster revoked the second member.

**Cause.** Since the cluster revokes a leaver's member by itself, starting a drain decides the matter. But the check at the start counted the member of a host that was draining as one that stays. And once the node had left, `--keep-etcd` told the cluster nothing.

**Fix.** The check counts hosts that are draining, and `--keep-etcd` takes back a revocation that still waits. A drain over HTTP is never refused, and its revocation waits, as documented.

**Cost.** A host that is draining with `--keep-etcd` counts too, so a second etcd host's drain is refused until that one has left.

**Test.** `test_a_drain_counts_the_member_of_a_host_that_is_draining_already` in `tests/access/test_leavers.py`, and the first test of `tests/access/test_removed_over_http.py`.
