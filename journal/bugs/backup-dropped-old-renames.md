# A backup dropped older renames and exited with 0

**Found by** a model that tested the operator's tools. The cluster was silent for 16 s during a backup. The restored one counted
66 people for 40.

**Cause.** The seals that stood for an unread manifest had no aliases. Their messages had expired, so nothing counted as lacking.

**Fix.** Such a seal has lost aliases. The backup then tries again, and exits with 1 if they are still lacking.

**Test.** `test_a_manifest_that_has_only_aliases_left_counts_as_lacking_if_it_cannot_be_had` in
`tests/cluster/test_whole_backups.py`.
