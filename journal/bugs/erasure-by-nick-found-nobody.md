# Erasing by a nick that an erased person had shown erased nobody

**Found by** the tester of the operator's tools, a model.

**Cause.** To make a repeat safe, nicks were not tried for any word of an earlier erasure.

**Fix.** That now holds only for a name whose messages an erasure took, and the answer then counts the people who show
it as a nick. A repeat of an erasure by nick that is still under way is known by a hash of the request.

**Test.** `test_a_nick_finds_its_next_holder_and_a_long_chain_of_renames_is_followed` in
`tests/erasure/test_finding.py`.
