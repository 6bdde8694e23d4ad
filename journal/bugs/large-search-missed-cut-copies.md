# A search with very many matches counted cut copies

**Found by** a model that read the manual for admitted faults. Past 262,144 matches, a copy that was cut inside a word and saved under another name was a match.

**Cause.** Lanes were sent each other's keys only if they were few.

**Fix.** They are sent a million at a time. So where people have aliases, a large search goes through its objects once more for each million matches.

**Test.** `test_such_a_copy_does_not_match_among_very_many_matches` in `tests/search/test_search.py`.
