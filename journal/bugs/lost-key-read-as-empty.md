# The allowlist read as empty once every disk was lost

**Found by** the developers, who listed it as known, and shown on a cluster by a model that tested saving and sealing. Status was healthy.

**Cause.** An entry whose key no node had was left out of every read. It could then be written over, so a returning disk came too late.

**Fix.** Reading or writing such a verdict, rule, watch, webhook or allowlist fails, and status says why. The cluster still makes a new key,
so that the audit log and results go on. A cluster with no backup would be stuck for good, so an admin can give the entries up.
Keeping the key in the ledger would have saved them, but an erasure could then no longer destroy it.

**Test.** `test_a_cluster_goes_on_without_any_of_its_disks_and_has_its_entries_again_if_one_returns` and
`test_only_an_admin_gives_up_the_entries_whose_key_is_lost` in `tests/erasure/test_ledger_names.py`.
