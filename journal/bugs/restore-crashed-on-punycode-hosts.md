# A restore crashed on hosts with punycode names

**Found by** a tester, a model. `shoal restore` ended in a traceback for hosts such as `r0.xn--bcher-kva.example`.

**Cause.** The etcd members' addresses were decoded to Unicode, so they matched no host and no certificate took them.

**Fix.** They are read as every other address is. The count of a machine's nodes had the same slip, and was always one.

**Test.** `test_a_host_that_runs_only_etcd_keeps_its_ports` in `tests/cluster/test_backup_faults.py`.
