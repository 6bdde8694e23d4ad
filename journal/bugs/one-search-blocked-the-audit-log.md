# One search blocked the audit log, and then every read

**Found by** two models, which tested the HTTP interface and the limits of release 0.6.0. One page of a search showed 1,000 people with names of 800 letters. Its node then refused every read, and so did each node that the command failed over to. Later changes never reached the audit log.

**Cause.** The event listed all those names, which made it larger than a write to the ledger can be. The writer tried it for ever, and no read is answered before its event is written.

**Fix.** The names are spread over events of at most 100,000 characters. Every other part of an event had a bound already.

**Test.** `test_a_read_that_shows_more_names_than_one_write_holds_is_logged_whole_and_stops_nothing` in `tests/access/test_audit.py`.
