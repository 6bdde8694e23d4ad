# A search for twins that lacked a window was never repeated

**Found by** a model that tested counting. Three holders of an old window were down for one refresh. Forty copies then counted twice for good, with no flag.

**Cause.** A lane that had skipped an object counted as finished. One that could not open a manifest did not even notice.

**Fix.** A lane names the windows that it lacked, and the head keeps them. Later versions say `clocks_capped`, and queries are refused while a holder is away. Twins are symmetric, so the lead searches a window that is back as if it were new. Holding `unsearched` back instead would have made every review and query search more slots than the last, for as long as a window stayed lost.

The searches of 0.5.0 cannot be trusted, so a head that it wrote owes a search of all that is retained. That is done an hour at a time, between refreshes.

**Test.** `tests/identity/test_twin_searches.py`.
