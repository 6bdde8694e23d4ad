# A late delete silenced a webhook

**Found by** a model that tested the operator's tools on release 0.6.0. An etcd member paused while a webhook was being removed. The call was repeated, and the webhook was added again. When the member resumed, it applied the first call's delete.
The webhook was still listed and status was healthy, but it had lost its subscription, so no verdict reached it.

**Cause.** A delete had no condition, and etcd may apply a write long after its caller has given up. A late addition could likewise bring a removed webhook back, since an absent key always has revision 0.

**Fix.** A swap can now remove keys. Every change of a webhook is one swap, which compares the webhooks' stamp and notes the call.
The other keys that are used again are removed at the revision that was read: a node's lives, a leaving etcd member, a forgotten group's members, and entries whose key was given up.

Plain deletes remain for ranges that only move forward, and in two cases that allow nothing else. A full etcd refuses every transaction, and a dead webhook's events may be what fills it. And a SQLite server that release 0.6.0 started knows no such swap.

**Test.** `tests/casework/events/test_late_writes.py` holds one write back, and lets it land after the repeat and the next change.
