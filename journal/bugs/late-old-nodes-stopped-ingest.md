# Nodes of 0.2.0 that started after the upgraded ones stopped much of ingest

**Found by** the tester of the operator's tools, a model. It showed in five of eight runs.

**Cause.** Upgraded nodes look for old ones only as they start. Two old neighbours hear each other, mark the upgraded
ones as away, and so give new windows crews that cannot save.

**Fix.** A calendar that 0.2.0 wrote lacks the newer fields, and upgraded nodes ignore whom such a one lists as away.
Nothing can make the old nodes stop, short of raising the format level, which would end the way back. A slot that they
open themselves, for records that are sent to them, can still get such crews.

**Test.** `tests/windows/test_late_old_nodes.py`. With real nodes of 0.2.0, two runs of two saved in every second of 80.

**What stays.** Such a slot's crews cannot be changed afterwards: the old nodes may already have acknowledged records there, and would go on
doing so. Nothing is lost, since senders get 503 and try again. It is a known issue, with a test in the same file that is expected to fail.
