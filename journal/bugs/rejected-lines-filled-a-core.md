# Rejected lines filled a core

A model that tested the limits of a small cluster saw saving fall from 400,000 sightings a second to under 100,000 once a quota rejected a twentieth of them. A rejected line cost 72 us of the event loop, where a saved one cost under 4.

An owner tells which sightings of a refused account are saved all the same by a key for each. Those keys were worked out record by record, with about 15 NumPy calls, and up to four times over.
They are now worked out for a whole batch, and are the same as before. The tester's flood then cost 3.8 us a line, and an innocent relay's line waited 0.05 s where it had waited 2.2.

No test times it. Those of `tests/windows/test_tallies.py` and `tests/cluster/test_intake.py` check which lines are rejected.
