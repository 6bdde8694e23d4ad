# A name's change of hands was forgotten long before its earlier holder was

**Found by** the project's own limits, which admitted it for erasures: a name's earlier holder left older results too. The same cause gave
a ruled group's id to strangers who took its names a day later, and hid the next holder of a listed bot's name.

**Cause.** A freeing is an alias, and expires like one. Results last seven times as long, and verdicts and the allowlist for ever.

**Wrong guess.** We took the only fix to be keeping every alias as long as any case. Only the freeings of names that something
remembers matter, and those are few.

**Fix.** After each period, one node reads the new aliases of the groups' remembered members and of the allowlist's names. It notes
in the ledger, by hash, when each passed to somebody else. A freeing is struck out if its holder takes the name back. Results add these
times to `held_since`, so ids, verdicts and the allowlist need no rule of their own, and an erasure reads them as aliases.

Freeings that had expired before this release stay unknown, and so do those of a name that only an old kept case still has.

**Cost.** One call a period to each lane that has such a name, after the result is out, and one more read of the ledger for each result.

**Test.** `test_an_earlier_holder_stays_in_older_results_although_the_freeing_has_expired` in `tests/erasure/test_finding.py`, and the
second test of `tests/casework/test_allowlist.py`.
