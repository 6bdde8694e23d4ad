# A search gave a line to the name's earlier holder

**Found by** a model that tested counting. With a wrong clock and aliases that name no relay, a search had 10 people where the listing had 20.

**Cause.** A lane sorts a name's lines into spells by its own aliases, and one line of each is resolved. Whether such an alias stands may go by its other half, in another lane.

**Fix.** While a clock is wrong, every report with no relay also ends a spell.

**Test.** `tests/search/test_holders.py`.
