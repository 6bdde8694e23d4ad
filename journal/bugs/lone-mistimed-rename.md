# A rename that only a wrong clock stamped gave nearby lines to others

**Found by** the record tester, a model. A relay that was 30 s slow alone reported a rename, and a line from 10 s before it went to the name's next holder.

**Cause.** The other relays' copies put the line at its true time, while the alias kept its wrong one.

**Fix** (`identity/own_clock.py`). If the only aliases between a message's true time and its mistimed copy are that clock's, the name is resolved at the copy's time.
Results and erasures both do so. The clock's error must be steady, since a relay that lags may stamp records out of order.

| Option | Outcome |
|---|---|
| Move the alias by the known error | Lines that only that relay saw keep their wrong times, and would then fall on the wrong side. By reasoning. |
| Move it only if a right relay saw the name speak meanwhile | A person's name in results would depend on which messages a range reads. By reasoning. |
| **Go by the relay's own copy of the message** | Built. |

**What failed.** I first let an alias with no relay stop this. What takes the place of an erased person's alias has none, so an erasure split the name's other holder.

**Tests.** `test_lines_keep_their_side_of_a_rename_that_only_a_wrong_clock_stamped`, and `tests/erasure/test_lone_renames.py`.

**Cost.** While any clock has a finding, a refresh goes through its aliases twice more.

**What is left.** A line that the wrong relay did not see is still compared with the wrong time, and so is another relay's rename. A range uses no copy from after its end,
which its first version could not have read.
