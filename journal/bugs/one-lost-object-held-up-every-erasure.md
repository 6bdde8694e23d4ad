# One object that could not be read held up every erasure

**Found by** the project's own known issues.

**How it showed.** A lost version, case, window or part of the audit log stopped an erasure halfway, or all erasures before they began.

**Cause.** Erasures take turns, and a step ended only once it had read all that it might change. Every erasure also had to read every case.

**Fix.** An erasure reads its windows before it begins, so one that would stick in its first step takes no turn. A case that cannot be read is passed over if the index
rules the person out of it. Whatever the second step cannot read gets a note in the ledger, with the erasure's entry. Every later erasure applies those notes first, and one
of nobody is begun when such an object is back. Making the whole erasure again was rejected, since it would take later holders of the names out of results.

**Cost.** The person's windows are fetched once more, and an erasure of nobody uses up a number.

**What stays.** An object that may name the person still stops that person's erasure before it begins, since it may show that the name was somebody else's.

**Test.** `tests/erasure/test_unreadable.py`.
