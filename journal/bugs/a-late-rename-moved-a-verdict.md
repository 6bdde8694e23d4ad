# A late rename moved a verdict to a stranger

**Found by** a model that checked clients' records. A member's rename arrived after the verdict. The export then left that member unruled, and called the name's next holder `coordinated`. An exception moved in the same way.

**Cause.** A stored name meant its holder at the range's end, and a late rename changes who that was.

**Fix.** Each person has a time at which they sent a ruled message, and the name means its holder at that time. [The design](../late-renames.md) has the options, the cost and what is left.

**Test.** `test_a_decision_stays_with_whoever_sent_the_ruled_posts` in `tests/casework/test_late_renames.py`.
