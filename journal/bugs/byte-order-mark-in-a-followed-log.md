# A byte-order mark cost a followed log its first line

**Found by** the tester of clients, a model, as a lead. The first line was rejected if it needed converting, as one with no id does.

**Cause.** The parser passes over the mark on any line, but the converter did so only at the start of a file that it opened itself.

**Fix.** The converter passes over it on any line too.

**Test.** `test_a_byte_order_mark_costs_no_line` in tests/feeds/test_follow.py.
