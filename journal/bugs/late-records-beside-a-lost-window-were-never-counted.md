# Late records beside a lost window were never counted

**Found by** a model that tested the operator's tools. After a restore that lacked some windows of a published range, 200 late records for it were
acknowledged, and thirteen periods later no version had them.

**Cause.** A reissue had to count every window that the last version did. That rule is for nodes that are away, but it also held for a window that could never return.

**Fix.** A reissue may lack a window once every node that could hold it has said that it has none, and only if it has late records to add. It lists the window as missing.
The other choice was to keep the old version and report the records as uncounted. That would let acknowledged records expire unseen, whereas the old version can still be read.

At first any late alias was enough too. A model that tested the fix showed that a stranger's rename then replaced a version of 2,096 messages by an
empty one. Only the range's own late messages count now, which `tests/refresh/test_remains.py` checks.

**Cost.** Such a reissue can have fewer messages and groups than the version before it.

**Test.** `test_a_restore_names_what_it_lacks_and_counts_late_records_beside_a_lost_window` in `tests/cluster/test_last_copies.py`.
