# Copies over 1,024 slots late counted twice

**Found by** a model that tested counting. With windows of 10 s, a backlog of three hours ago counted twice with no flag.

**Cause.** The search went back only so far.

**Fix.** Reviews still do, to stay quick. Where more is retained, the lead searches the rest once a quarter hour. So the keys of all retained messages stay on disk, and a lane reads them all in each quarter hour. A query that comes before that search makes it itself, so the first one after each close reads all those keys too.

**Test.** `tests/identity/test_twin_searches.py`.
