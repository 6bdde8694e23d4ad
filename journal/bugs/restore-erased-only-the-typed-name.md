# A restore erased only the name that had been typed

**Found by** a model that tested erasure and access. The person was erased after their aliases had expired. An older backup then gave 15 of their 20 messages, under the stand-in.

**Cause.** The restored cluster made the erasure again just as it was recorded, with only the names that the old cluster had still known.

**Fix.** It first spells the erasure's hashes from the backup's aliases, versions and cases, and works the person out as for a request. Their further names are added to the entry.
Only a name's last holder is followed, since one who had freed it is somebody else.

**Test.** `tests/erasure/test_restored.py`.
