# A stranger could fill a courier's memory

**Found by** a model that reviewed the courier before its release. With no token, unfinished messages grew a node's children by 383 MB in 10 s.

**Cause.** A line is admitted by its first message, and the channel kept the pieces of that without a bound. Each piece also counted as a sign of life.

**Fix.** A line takes no pieces until it is admitted, has five seconds for its hello whatever it sends, and counts among the 256 that may be opening until then.

**Test.** `test_a_stranger_cannot_fill_a_couriers_memory_with_an_unfinished_message` failed before the fix.
