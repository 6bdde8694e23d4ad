# A read was answered and never audited

**Found by** us, and shown by a model that tested erasure and access. With a stalled ledger a result was given out, and a power cut then lost its event.

**Cause.** Only exports were refused when their event took over 3 s.

**Fix.** Every read that could show a user is refused too. A ruling or a change is still answered, since it has been made, and its own entry says who made it.

**Test.** `test_a_read_or_an_export_goes_out_only_once_it_is_logged` in `tests/access/test_audit.py`.

**Cost.** While the ledger takes no writes, results cannot be read. Status still can.
