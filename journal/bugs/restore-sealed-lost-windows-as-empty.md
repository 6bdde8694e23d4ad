# Windows that a backup left out came back as sealed and empty

**Found by** the tester of the operator's tools, a model.

**Cause.** The outage that stands for them ended at the backup's time, and a replay opens slots far beyond its clock.

**Fix.** It ends after the last slot that was open. The backup also says when it leaves open windows out.

**Test.** `test_open_windows_of_a_replay_come_back_as_down_and_more_nodes_get_lanes` in
`tests/cluster/test_backup_faults.py`.
