# The evidence for a version of 0.1.0 lacked a renamed member

**Found by** a model that tested upgrades. The case had 88 of 96 messages, and 11 of 12 members.

**Cause.** Release 0.1.0 called everybody who began under a name by that name. Evidence resolves names afresh, and now calls one who has freed it
`NAME (until TIME)`, which was no member of the stored group.

**Fix.** Evidence for a version of that release names people as it did. Look-ups and verdicts still take the stored name for its last holder. The version
merged all its holders, so to tell which was meant, its range would have to be analysed again.

**Tests.** `test_a_released_version_keeps_the_evidence_of_a_member_who_freed_their_name` in `tests/cluster/test_upgrade.py`, and the expected failure after it.
