# The trials allowed too much

**Found by** a model that compared the tests of releases 0.4.0 and 0.5.0.

**How it showed.** A trial passed if a message went to another holder of its name, if a query said `clocks_capped`, or if no twin was ever sought after an upgrade. No name had two aliases within 3 s. No split cut off a whole crew, and no trial in CI had long results.

**Cause.** Each check had been widened, or its input narrowed, after a trial failed.

**Fix.** The oracle works out what each holder must be called, and allows another name only if a freeing may not have been read. Three aliases in ten may follow their name's last at once. A capped query is excused only once messages have expired. Twins must be found for records sent after an upgrade's finish, and the rolling upgrades send 20 such copies. The slow relay runs all through the upgrade from 0.5.0. The plain split has seven nodes, and `long-results` runs in CI. The 6 s that a rerouted record may pass over are now a stated promise with a scripted test.

That trial then failed once on a crowded machine. It stops its own traffic, and waited for a healthy status, while the cluster rightly said that no relay was heard. A trial that has stopped its relays now accepts that one trouble.

**What stays.** A name that relays contest may go to either person, and no copy drifts back across a rename, since neither input has one truth. Upgrades from before 0.5.0 send the slow relay only after the finish, because those formats do not name a message's relays.

**Test.** The doctored histories in `tests/promises/test_checker.py`, and `test_a_record_passes_over_only_the_slots_opened_ahead_and_then_reaches_a_version` in `tests/simulation/test_view.py`.
