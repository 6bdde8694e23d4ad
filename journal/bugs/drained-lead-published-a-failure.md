# A drained lead published a failed version

The tester of hosts, a model, drained a node that was leading a refresh at the moment when it left the roster. It published an empty, failed
version, with no fault anywhere.

The lead checked once that it had a seat. Its first attempt ended when it left, and planning the second raised a `KeyError` for its own
name, which counted as the range's failure.

Each plan now checks the roster afresh, and a node that has left stands back. More generally, [no error of one lead fails a
range](own-trouble-failed-a-range.md), and a node that has left confirms no other's. `test_a_leads_own_trouble_fails_no_range` shows it.
