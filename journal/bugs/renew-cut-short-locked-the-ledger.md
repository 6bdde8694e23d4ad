# A renewal that was stopped locked the ledger

**Found by** the tester of hosts, a model. `nodes renew` of the only etcd host was stopped with Ctrl-C, and no
certificate for that member was left.

**Cause.** It revoked the old certificates before it issued new ones, and running it again needed the ledger.

**Fix.** It notes the old serial numbers in `D/unrevoked`, issues the new certificates, and only then revokes. The
folder can start its host at every moment, and the next renewal or drain revokes whatever is still noted. Retiring a
member uses the same steps.

**Test.** `test_a_renewal_that_is_stopped_leaves_a_folder_that_works` in `tests/cli/test_host_folders.py`.

My first plan let a second run finish the first without issuing again. That would leave a certificate valid if the host
leaked in between, so every run issues.
