# Recycled guest names stopped a webhook

**Found by** two models, which tested the limits and read the design of release 0.6.0. Four netsplits renamed 60,000 people to guest names and back. When one of them said a watched word, or was in a crowd that a benign rule fitted, the webhook got no further event.

**Cause.** To find who is behind a name, a node follows every alias of every name that it leads to, whatever its time. With recycled names that reaches nearly everybody, and the search gives up with an error. The sender of events and the judge of rules did not expect that error, and began the same step again for ever.

**Fix.** Such names are now treated as those whose aliases cannot be read. A match is sent under the name that it was said under, a rule does not hide the group, and a watch goes on with the names that it knows. A late record that may be an erased person's is saved and then sought again, as it is while a crew is away.

**What is left.** The search itself should follow only the aliases that were in force. Until it does, each such step takes about ten seconds and much memory, and a match of such a person can be told twice.
Their evidence, account and erasure are still refused, and their names stop the noting of freed names.

**Test.** `tests/casework/events/test_many_aliases.py`.
