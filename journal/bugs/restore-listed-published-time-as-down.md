# Three small untruths of a restore

**Found by** the tester of the operator's tools, a model.

| What showed | Cause | Fix |
|---|---|---|
| Without messages, status said that the cluster had been down in published periods. | Every window that the backup lacked was one outage. | The published part is kept apart. Only a new range that overlaps it shows it as down. |
| `verify` of such a period waited 20 s, and blamed a node. | It went by the retention alone. | A window that has no seal any more is said to be no longer retained. |
| A host that ran only etcd came back on the default ports. | Only its address was taken from the backup. | Its port is too. |

A backup from before the upgrade from 0.3.0 was finished keeps the one outage only if that release starts it. At first it
always did, which `test_a_backup_from_before_the_upgrade_is_finished_lists_no_published_time_as_an_outage` shows.

**Test.** `test_without_messages_no_record_of_a_published_period_is_taken` and the last test of `tests/cluster/test_backup_faults.py`.
