# Erasing a person by a second name took that name's other holder

**Found by** the tester of the operator's tools, a model, who worked through the names on one request.

**Cause.** Once she was gone, the stranger was the name's only holder, so nothing was in doubt. A nick did the same.

**Fix.** A name or nick that an erased person shared with somebody stays in doubt for as long as the erasure is kept. One who first had it
after the erasure is not in doubt.

**Test.** `test_her_other_names_erase_none_of_their_other_holders_and_shut_out_no_earlier_one` in `tests/erasure/test_finding.py`.
