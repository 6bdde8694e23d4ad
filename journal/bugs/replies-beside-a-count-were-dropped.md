# Replies beside a count were dropped

**Found by** a model that tested links, words and files. With `"thread": {"messages": 20, "replies": [...]}` the replies were left out with no note.

**Cause.** The reader stepped into the first member that had a wrapper's name, whatever it held, and forgot the others.

**Fix.** Every member is visited. A wrapper, in any case, goes by the name of what it is in.

**Test.** `test_replies_are_read_whatever_stands_beside_them` in tests/records/test_plain_rows.py.
