# A verdict of the first two releases covered members who came later

**Found by** a model that tested the migrations. On release 0.2.0, an analyst ruled on a group of 12. Late records then had the range reissued with 15, and after the upgrade all 15 were banned.
On a replay clock, people of later periods were banned too.

**Cause.** Those releases stored neither the version nor the members with a verdict. The import took the newest version of the newest range that had ended when the verdict was given. That version may have been published long afterwards.

**Fix.** No stored version says when it was published, so the verdict now covers only those who are in every version that may have been shown. On the wall clock, those are the versions of the last range that had ended a minute before
the verdict, and of any that had ended since. On a replay clock they are all that are retained. If nobody is left, it is unknown whom the verdict covers.

**Cost.** Somebody who was shown, but is missing from one of those versions, is no longer covered, and waits as unruled.

**Test.** `test_a_verdict_that_names_no_version_covers_nobody_who_may_have_joined_since` in `tests/migrations/test_first_releases.py`.
