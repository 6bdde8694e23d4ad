# Watches counted copies twice, and missed messages

**Found by** models that tested casework and recorded runs. A watch told twice of copies under two names, from a backlog and from a wrong clock. It never told of another text under a used id.

**Cause.** It took name, id and room for a message, and looked for copies in a few slots of one lane.

**Fix.** The counting rules now say which of a window's matches are new messages. Segments lead to the earlier records under their keys, in all that is retained. If anything matches, the lanes then give their matches to the watcher, which resolves the names of those that share a key. That costs a second scan of the slot.

The difference between two searches would have needed no rule of its own, but two searches of a day for each watch and slot.

**Test.** `tests/casework/test_watch_counts.py`.
