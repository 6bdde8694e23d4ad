# A listener that was killed while its disk was full lost lines

**Found by** the fixer of [full spools](full-spool-never-drained.md), a model. What the disk would not take was only in memory.

**Cause.** Nothing was set aside for lines. SQLite cannot write even into its own free pages without room for a journal.

**Fix.** The spool sets aside a file beforehand, and writes such lines into it in place, as a ring of entries with digests. The next
run takes them up. An entry is overwritten once it is delivered or is in the database.

**Test.** `test_a_listener_that_is_killed_while_its_disk_is_full_loses_nothing` in tests/feeds/test_spool.py, and the scene
`restarted_often_while_full`.

**Ruled out.** Giving up part of the reserve loses the room to whatever is filling the disk. Not reading from the server only moves
the lines to a socket, which a kill loses too.

**Cost and limits.** Each spool takes up to 4 MiB more. With the cluster down as well, lines beyond that have no disk to go to, and an
expected failure shows it. A file system that copies on write may refuse even a write in place.
