# A line over its quota cost twenty saved ones

**Found by** a model that pushed a local cluster to its limits. Once a twentieth of the lines were rejected, saving fell from 400,000 sightings a second to under 100,000. Release 0.6.0 does the same.

**Cause.** `exemptions_for` made some fifteen calls to numpy for each single record, four times over, on the event loop.

**Fix.** It takes all of a batch's records at once, and gives the same keys. On one core, 150,000 lines of one flooding name went from 71.5 µs of CPU a line to 6.5, beside 3 for quiet names. Another relay's line waited 0.1 s in place of 2.2. Each figure is one run.

**Test.** `tests/windows/test_tallies.py` checks which sightings are exempt. No test checks the cost, which the finder's script showed.
