# Backups under random faults, and with a full ledger

No single test took, cut short and updated backups under load, faults, erasures and changes of settings.
`tests/cluster/test_backup_histories.py` does, on both ledgers, and also before the upgrade from 0.3.0 is finished.
Whatever becomes of an update, the folder must restore all that was confirmed before the last good one began.

About twenty seeds found no fault of the product. Its one failure was its own: with a long horizon and a short retention, it chose no version to verify.

A tester, a model, left the lead that a full ledger refuses backups. It does, with 503, since an export must first be in
the audit log. That lasts only until the members have made room, which they do by themselves. Letting the backup pass
unlogged was rejected, since it holds users' text. `tests/ledger/test_etcd_space.py` shows the refusal and the backup after it.
