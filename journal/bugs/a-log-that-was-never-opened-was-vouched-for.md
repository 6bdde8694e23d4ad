# A follower vouched for a log that it had never been able to open

**Found by** a model that tested the clients.

**How it showed.** A rotation made the new log with a wrong owner, and the next moved it to another folder. The relay was complete with 400 of 900 messages.

**Cause.** Each scan forgot the files that the last could not open, so only one that was still in the folder left a gap.

**Fix.** One that goes without having been opened leaves a gap too, also across a restart. It is held by `O_PATH` meanwhile, since a new log that got its inode would pass for it.

**Test.** The last in `tests/feeds/test_vouched_lines.py`.
