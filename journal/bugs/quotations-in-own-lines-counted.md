# Quotations and previews inside a line of Shoal's own were counted

**Found by** the tester of the fixes to feeds and files, a model. Lines with `forwarded.messages` or `context.messages` gave 400 or 597 messages
of 200. A reply counted twice if it had a line of its own and a preview with no id, and once for each relay that saw its thread.

**Cause.** [Such lines had come to be searched for replies](replies-in-own-lines-skipped.md) by the rules for exports. Those took `messages`
inside any object for replies, made an id for a reply that had none, and passed on its thread's room but not its relay.

**Fix.** `messages` counts only as a message's own member, or inside one that is named like replies. In a line of Shoal's own, only such
members are looked at, and a reply needs an id. The others are named in a note. A reply takes its thread's relay.

**Test.** `test_what_a_line_of_shoals_own_only_quotes_is_not_counted` in tests/records/test_exports.py, and the three after it.

**Cost and limits.** A reply with no id in such a line is not read, as in 0.3.0. The line is the same whether or not the reply has its own
line elsewhere. To find out, a reader would have to keep every line that it passes on, and a followed log has no end at which to decide.
