# Arrays of messages were skipped without a word

The tester of files, a model, found it. A room whose first row was a picture was left out, and so were replies inside their
thread.

**Cause.** An array was judged by its first item, and nothing inside a message was looked at.

**Fix.** An array holds messages if any item is one. Messages inside a message are read if they have their fields where it has,
and are otherwise named as left out. Reading them all would count Slack's previews of shared messages. A reply that is also beside
its thread counts once.

**Test.** tests/records/test_odd_rows.py, and `test_replies_inside_their_thread_count_once_and_quotations_are_named` in
tests/records/test_exports.py.
