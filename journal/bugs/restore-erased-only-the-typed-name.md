# A restore erased only the name that had been typed

**Found by** a model that tested erasure and access. The person was erased after their aliases had expired. An older backup then gave 15 of their 20 messages, under the stand-in.

**Cause.** The restored cluster made the erasure again just as it was recorded, with only the names that the old cluster had still known.

**Fix.** It first spells the erasure's hashes from the backup's aliases, versions and cases, and works the person out as for a request. Their further names are added to the entry.
Only a name's last holder is followed, since one who had freed it is somebody else.

A model that tested this showed that it destroyed a stranger's messages, if the name had changed hands after the backup and before the aliases that the erasure knew. Nothing records that.
So across such a gap the two are joined only if they share two names, or if the erasure found nobody at all, so that the backup's holder is the only one known. Otherwise only the recorded names
are erased, and status tells of messages under any name that the backup's holder went on to.

**Test.** `tests/erasure/test_restored.py`.

## Status was silent about earlier names

A model that tested the operator's tools restored a backup with an erasure that 0.5.0 had made. It gave 15 of the person's 20 messages, under her earlier name, and status was healthy.
Such an entry is the same whether it found nobody or found a later holder in results alone, so following the backup's aliases could destroy a stranger's messages.
The erasure now notes every name that it leaves in doubt, and status gives the time of a message under it. The second test of `tests/erasure/test_restored.py` shows that.
