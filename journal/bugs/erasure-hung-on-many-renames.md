# Erasing a bot with 3,000 renames gave no answer

**Found by** the tester of the operator's tools, a model.

**Cause.** Each link of the chain took a call to every lane and a new resolution, and the two minutes began only after
that.

**Fix.** After 12 rounds the node asks each lane for all its aliases, and follows the rest itself. The time limit covers
the search, which goes on in the background for a repeat to join. That one node then holds every alias in memory for a
moment.

**Test.** `test_a_nick_finds_its_next_holder_and_a_long_chain_of_renames_is_followed` in
`tests/erasure/test_finding.py`.
