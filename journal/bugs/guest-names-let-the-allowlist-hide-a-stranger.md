# After recycled guest names, the allowlist hid a stranger

**Found by** a model that tested limits. Netsplits renamed 70,000 people to guest names and back in each period. A listed bot then freed its name, and a scammer who took it was left out of the report.

**Cause.** To note when a name changed hands, a node followed every alias of every name that it led to, whatever its time. One listed person's guest name led to all of its holders, and so to everybody.
The node gave up for want of memory, and tried the same again for ever. No freeing was noted, so the bot's was forgotten with its alias.

**Fix.** If the whole search is too large, the node follows from each further name only the aliases that were in force at the time. That goes by their own stamps, so it is not tried first: a wrong clock could mislead it.
If even that is too large, the names are halved, and a single name that is too large is logged and holds up no other. Listing a name and noting when a member spoke use the same search.

**Cost.** On such a network, each period's noting first reads as many aliases as fit in a quarter of the memory.

**Still open.** Look-ups, evidence, rules, watches and erasures still follow every alias, and can be refused for such a person.

**Test.** `test_a_name_is_traced_through_recycled_guest_names_without_their_other_holders` in `tests/refresh/test_alias_search.py`.
