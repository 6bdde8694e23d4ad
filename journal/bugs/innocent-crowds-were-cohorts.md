# Innocent crowds that shared an attack's facts were groups

**Found by** a model that wrote scenes of innocent crowds without reading the generators. Ten of its 25 were still groups after a round of mending, and some were then written down as limits.

**Cause.** A pair of facts that passed the screen made a group. Each pair was chosen because a common cause seldom explains it, but innocent people do give every one of them.

**Fix.** A cohort is only ever a surge. [The decision](../facts-accuse-nobody.md) has the options and what it cost.

**Test.** `test_an_innocent_crowd_with_all_of_an_attacks_facts_is_only_a_surge` in `tests/detector/test_innocents_by_facts.py` has a crowd for each of the sixteen signs. All sixteen were groups before.
