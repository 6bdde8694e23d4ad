# Two revoked hosts outvoted the cluster

**Found by** a model that tested feeds and clients. Seven of 40 commands gave the admin's token to a revoked host while all three real nodes answered.

**Cause.** A client stopped at the first two answers that agreed, and idle hosts answer first. Among more answers it went by the majority, and it forgot a single answer after 30 s.

**Fix.** A client waits for every node that it asks, and keeps each host's list under that host's certificate. Leaving a certificate out is no longer a vote for it. A list is
passed over only if two hosts list its giver, so one liar still cannot bar the rest. Two liars can, and the client then sends nothing. The questions use connections of their own
that refuse nobody, or a sound host that a liar had listed could never be heard again.

Two liars that list the only sound host within reach still win. Their answers are those of two sound hosts and one liar.

**Test.** `test_revoked_hosts_never_outvote_one_that_lists_them` in `tests/access/test_lone_hosts.py`.

**Cost.** One more TLS handshake for each command, and up to 2 s at its start while a node hangs. A client asks up to 16 nodes at first, where it asked five.
