# A machine that ran on after its rebuild counted as a copy

**Found by** a model's review of the code as a lead. It was then shown in the simulator: an acknowledged
record was not in its seal. A host is rebuilt under its DNS name while the old machine is only cut off or paused, and that one comes back.

**Cause.** The roster does not change, so the old process went on following the calendar. It confirmed batches in the new epoch, to itself
as owner and over links that were still open. The new machine had caught up and vouched, without those batches.

**Fix.** A node whose disk is behind the ledger first counts a rebuild in the calendar. The old process sees that before any later
epoch or slot, answers nothing more, and stops. An old machine that boots later is behind the ledger too, and would stop its
successor. So such a node first has its peers call its address, and waits until they reach it there (`node/namesake.py`).

My first fix had the node call its address itself. A tester, a model, showed that an old machine whose name resolves to itself, as on
Debian, then stopped its successor for good. Now a node that is stopped this way also exits with an error, so it is started again and asks.

The roster's `arrivals` would have done the same, but a change of it revokes the host's certificate.

**Test.** `test_a_machine_that_runs_on_after_a_rebuild_at_its_address_counts_as_no_copy` in `tests/simulation/test_emptied_disks.py`, and
the test of a machine that boots in `tests/cluster/test_replacing_disks.py`.

**Cost.** One write to the calendar and a few calls for each rebuild.
