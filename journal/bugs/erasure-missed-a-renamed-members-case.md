# An erasure left a renamed member's messages in a kept case

**Found by** a model that tested erasure and access. A member was renamed after the verdict, and erased by the new name once the results had expired. The command said that it was done, and the case still had all eight messages.

**Cause.** Only the verdict's member list still linked the two names, and an erasure rewrote those lists without reading them first.

**Fix.** Each label in a member list is now a mention. Where a list has followed somebody past the end of an alias, all their labels lead to the last one. A version or a case
of the same range goes before the list, since it knows more.

**Test.** The second in `tests/erasure/test_kept_members.py`.
