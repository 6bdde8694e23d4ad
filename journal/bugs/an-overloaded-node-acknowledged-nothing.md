# An overloaded node acknowledged nothing

**Found by** a model that looked for the causes of random failures in the tests. With 600 relays that send again after 15 s, three nodes on one core went from 45,000 lines a second to none.

**Cause.** A node worked on all live bodies at once, so every call came to outlast its sender. Backlog waited in a queue, but for as long as a sender does.

**Fix.** The bytes under way [follow the time that saves take](../admission.md), and the rest wait briefly or get 503. Records and queries give way to a late result.

**Test.** tests/simulation/whole/test_admission.py.
