# A filter by user hid groups when its search failed

**Found by** a model's review of the design. With two nodes down, a report filtered by a later alias answered 200
without the group.

**Cause.** A failed search for aliases was taken for no aliases.

**Fix.** The call answers 503.

**Test.** `test_a_filter_by_user_is_refused_while_aliases_cannot_be_searched` in
`tests/casework/test_lasting_verdicts.py`.
