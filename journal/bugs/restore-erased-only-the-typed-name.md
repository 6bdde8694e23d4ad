# A restore erased only the name that had been typed

**Found by** a model that tested erasure and access. The person was erased after their aliases had expired. An older backup then gave 15 of their 20 messages, under the stand-in.

**Cause.** The restored cluster made the erasure again just as it was recorded, with only the names that the old cluster had still known.

**Fix.** It first spells the erasure's hashes from the backup's aliases, versions and cases, and works the person out as for a request. Their further names are added to the entry.
Only a name's last holder is followed, since one who had freed it is somebody else.

A model that tested this showed that it destroyed a stranger's messages, if the name had changed hands after the backup and before the aliases that the erasure knew. Nothing records that.
So across such a gap the two are joined only if they share two names, or if the erasure found nobody at all, so that the backup's holder is the only one known. Otherwise only the recorded names
are erased, and status tells of messages under any name that the backup's holder went on to.

**Test.** `tests/erasure/test_restored.py`.
