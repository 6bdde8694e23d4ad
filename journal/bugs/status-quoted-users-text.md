# Status showed users' text to a metrics token

**Found by** a model that tested erasure and access, as a lead.

**How it showed.** A feed whose fields were shifted sent names or text as `ts`. Status then quoted 40 characters of each among the reasons for rejected lines, until the node restarted.

**Cause.** The reason that is written for the sender was also the key of the node's count.

**Fix.** The count leaves the quoted value out, which also keeps one kind of fault in one row.

**Test.** `test_a_reason_in_status_does_not_quote_what_stood_for_a_time` in `tests/node/test_status.py`.
