# A search could take two names for one

**Found by** a model that tested counting. It was a lead from reading, and was not shown on a cluster.

**Cause.** A lane gave each key once for each 15 bits of a name's hash. If two names of one person had the same bits, their copies were not counted together.

**Fix.** It gives the key once for each whole hash.

**Test.** `tests/search/test_holders.py`.
