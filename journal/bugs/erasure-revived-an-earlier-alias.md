# An erased person's later messages went to the name's earlier holder

**Found by** the tester of the operator's tools, a model. The earlier holder was then reported as coordinated.

**Cause.** Her alias of a shared name was deleted, which put his older one back in force.

**Fix.** The alias is kept, and gives the name to a stand-in such as `(erased 1)`. Every other alias then resolves as it
did.

A freeing in its place was the first idea. But that renames whoever began under the name, in every later run of an old
range, so `verify` would fail.

The reverse case is fixed too. A name that only they had held was refused up to the erasure, even after they had freed
it, which rejected a stranger's late records.

**Test.** `test_what_they_say_later_under_a_shared_name_is_not_its_earlier_holders` and the test after it, in
`tests/erasure/test_holders.py`.
