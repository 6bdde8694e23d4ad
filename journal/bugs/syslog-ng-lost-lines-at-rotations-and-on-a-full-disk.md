# The recipe for syslog-ng lost lines at rotations, and stopped on a full disk

**Found by** a model that tested the connectors of release 0.6.0. At 500 lines a second, eight rotations by `copytruncate` lost about 200 lines that were in the rotated copies.
And after an outage had filled the buffer's disk, over half of 50,200 lines did not come until a restart, and one never came.

**Cause.** `file()` polls one name, and never reads a rotated copy. The recipe's script sent rotated logs only after a start or a hold-up. And when a write to its buffer fails, syslog-ng drops the line and suspends its source for good.

**Fix.** The script notes each second how far `file()` has read. At a rotation it sends the rotated log from 1.1 MB before that place, which is more than `file()` can have read ahead, and the start of the new log.
If that place has stood still for ten seconds while the log is longer, and the buffer and its disk have room, the script reloads syslog-ng and sends the lines around the place.

**Rejected.** Sending each rotated log whole would have the cluster go over a day of ranges at every rotation. Without the disk buffer, the lines that the script has sent would be lost in a restart during an outage.

**What it costs.** About a megabyte of copies at each rotation, which count once. They do add to `saved` in status. The finder's script stops waiting once that count is high enough, so it now closes its range before the last 50 to 100 live lines have come.
With four more seconds of waiting, it lost no line in three runs, and 180 with the old recipe.

**What is left.** If the disk fills just while the script itself is sending, the script is suspended too, and syslog-ng needs a restart. `shoal send --follow` has no such case.

**Test.** The last two parts of `test_the_recipes_source_reads_logs_that_were_rotated_while_it_was_stopped_or_held_up`, in `tests/feeds/test_syslog_ng.py`. The second stands in for the full disk by pausing syslog-ng.
