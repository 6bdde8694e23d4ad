# A crew that changed its names four times shed its verdict

**Found by** a model that tested limits. The crew came back under its last names after the aliases had expired. It had a new id, and none of its 11 bans or its exception.

**Cause.** Three of a member's other names are remembered, and they were the first three of the alphabet. A result did not say which came last.

**Fix.** A result's `sent_as` is now in the order of last use, and the last three are remembered. That needs no new field.
Remembering every name was the other way. But each remembered name's freeings must be kept too, and a crew could then crowd out everybody else's.

**Still open.** A long result's summaries have no order of ids. So a crew that only a long result has shown can still shed its verdict in this way.

**Test.** `test_so_are_those_who_went_through_many_names` in `tests/refresh/test_tracking.py`.
