# A restore without messages forgot the wrong clocks

**Found by** a model that tested the core. A fast relay's reports of old renames counted as second renames, and twelve strangers'
lines went to spammers.

**Cause.** The restored head was made without the table of clocks, by which the kept aliases are read.

**Fix.** It keeps the table.

**Test.** `test_a_restore_without_messages_keeps_the_clocks_by_which_its_aliases_are_read` in
`tests/cluster/test_whole_backups.py`.
