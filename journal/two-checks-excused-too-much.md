# Two checks of the trials excused too much

The tester of load, a model, spoilt real histories to see what the checks let through.

`short-of-cpu` was an expected failure whenever it gave up waiting, even if a node had died or nothing had happened at all. It now
also needs acknowledged records, a version, and no `exited` event. A trial on one core looks at its nodes' processes once a second
and writes that event at once, since a trial that is cut off writes nothing at its end.

`no_outage_is_invented` took "no records" for "never opened". It now also refuses a slot as down if a record that was not late was
sent and acknowledged in it before the outage. The record must be dated in the slot, so that one which went to the slot before,
within the grace, accuses nobody.

Each has doctored histories in `tests/promises/test_checker.py` that the old checks passed. The first histories without receipts
or versions proved nothing, because other checks caught them already, and were rewritten.
