# An erasure went by each copy's own time

**Found by** the tester of the operator's tools, a model. With clocks 0.4 s apart, a line from just before a rename stayed
readable. With one relay 60 s slow, erasing a person destroyed ten of a stranger's twenty messages.

**Cause.** Results drop a wrong clock's renames, and give all copies of a message to whoever had the name at its true time.
The erasure read the saved records as they were, and its second look shared that rule.

**Fix.** The erasure uses the same two functions as results, with the stored findings and a vote of its own on what the lead
has not reviewed. Stretches of time still describe most of a person. The copies that lie on the wrong side of an edge are
listed one by one, with their ids, since two people's copies can bear one name and time. The mistimed copies of their aliases
go too, or they would apply once the right ones were gone. Look-ups by an alias had the same mistake.

The first version listed exact times, and a tester of it, a model, still found lines left. A refresh's tables keep only the first copy in each
second, so the list now goes by whole seconds.

A copy that first arrives after the erasure is judged by its own time, since nothing is left to match it with.

**Test.** `tests/erasure/test_clocks.py`.

## While ranges waited to be counted again

**Found by** the tester of the operator's tools, a model. After a slow relay's backlog, or the upgrade from 0.3.0, an erasure took a stranger's messages or left some of the person's.

**Cause.** It took the lead's vote on clocks for done once the ranges had been queued.

**Fix.** It goes by the rule that queries use, and holds its own vote on all that it reads while any range waits.

**Test.** `test_an_erasure_holds_its_own_vote_while_a_range_waits_to_be_counted_again` in `tests/erasure/test_clocks.py`.
