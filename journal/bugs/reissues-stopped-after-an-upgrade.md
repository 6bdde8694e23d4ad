# Reissues stopped when an upgrade was finished

**Found by** the fault trial `small-rolling-upgrade`, once. From the second in which the upgrade was finished, no range was reissued for over three minutes, while first results went on. Three versions lacked up to 2% of their messages, which had come late.
Status showed eight reissues waiting, and no log had an error.

**Cause.** It is not known. One node led throughout, so a reissue or a review that it began at about that moment probably never ended. A reissue has no time limit.

**What we did.** We took back [a change to the review of twins](three-wrong-clocks-gave-three-counts.md), as the only suspect that we had.

**Test.** That trial is expected to fail if this is its only symptom. Its other checks stand.
