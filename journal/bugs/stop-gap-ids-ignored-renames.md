# A stop-gap id was given back by names, not by people

**Found by** a tester, a model, as a lead from the code. If a group renamed while its last version could not be read, its id went to
the strangers who had taken its names.

**Cause.** Joining a skipped version's groups to the newer ones compared shown names. So did joining a query's verdict to a version.

**Fix.** Both now read the older members as the newer range calls them, by the same rule as an ordinary result.

**Test.** `test_a_skipped_version_gives_its_id_to_its_renamed_members_and_not_to_those_who_took_their_names` in
`tests/refresh/test_tracking.py`.
