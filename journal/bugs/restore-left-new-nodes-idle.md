# A restore onto more nodes than lanes left some holding nothing

**Found by** the tester of the operator's tools, a model.

**Cause.** The roster was founded with the old number of lanes.

**Fix.** Each node that is home to no lane gets one, from the first slot that the backup lacks, as when nodes are added.

**Test.** `test_open_windows_of_a_replay_come_back_as_down_and_more_nodes_get_lanes` in
`tests/cluster/test_backup_faults.py`.
