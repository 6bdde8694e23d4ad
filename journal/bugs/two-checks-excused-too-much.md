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

## A second look at `short-of-cpu`

A model that had not written the excuse spoiled the record of a real run that was cut off, and read the rules for holes.

| Spoiled | Outcome |
|---|---|
| A listing lacks a message, or has one twice | Fails |
| A query counts one too few, or a reissue one too few or too many | Fails |
| A first version, most of whose records were late, counts 40 too few | Passes for late. A receipt does not say which window took a late record. |
| No result has any group | Passes for late, since no audit ran. |
| One range has no version | Passes for late. A record that is cut off cannot show that it would never have come. |

Three holes are mended. `test_a_run_that_never_settled_is_not_excused_for_what_keeps_going_wrong` failed for each before.

- A lost window counted only if the very same range was refused twice, but the polls ask for random ranges. Two that overlap now count.
- A listing that broke off at every try was excused if the run had not settled.
- A status that called the cluster healthy for two minutes, with a disk full, was excused as a wait that ran out.

A later check found a fourth. A listing that only ever got 503 because no node had a copy of an object was excused as put off.
