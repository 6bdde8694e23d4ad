# A quiet hour covered a file that was left out

**Found by** a model that tested the new watermarks. A relay was complete with 400 of 1,800 messages.

**Cause.** A silence between two files passed for usual if the log had any pause as long. The limit of a minute held only before a log's first line.

**Fix.** The limit holds for every such silence.

**Test.** tests/feeds/test_sent_times.py.
