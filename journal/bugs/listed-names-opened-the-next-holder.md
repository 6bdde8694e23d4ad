# Names in a watch's matches and in a group's changes opened the next holder

**Found by** a model that tested the fixes to counting. Once a nick had passed on, it led to a stranger's account.

**Cause.** A watch gave the name that a message was sent under. The console linked those who had joined or left with no time.

**Fix.** A watch names people as a conversation does. If aliases cannot be read it gives the saved name, so that no alert waits for them.
A group's track says in `left_at` which range its leavers' names are of, and the console passes the time with each of a result's names.

**Test.** The tests of names in `tests/casework/test_watch_counts.py` and `tests/node/test_console_names.py`.
