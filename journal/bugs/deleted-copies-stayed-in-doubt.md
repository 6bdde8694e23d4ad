# Late records waited for files that had been deleted

**Found by** the developers, who listed it as known. Every copy of a sealed window was deleted under running nodes. Late records of its range were
saved, but no reissue counted them until each node had restarted. A deleted folder of objects was never made again, which a model that tested disks had read.

**Cause.** A file that was not in its folder's listing was only doubted, as one is that cannot be read.

**Fix.** A node keeps its folder of objects open. If that is still the folder at the path, and lacks the file, the file is absent, as it would be after a
restart. It counts again if it comes back. If the folder has no link left, it is made again. One that was moved or covered still leaves its files in doubt.

**Test.** `test_late_records_count_once_every_copy_of_a_window_is_deleted_under_running_nodes` in `tests/cluster/test_last_copies.py`.
