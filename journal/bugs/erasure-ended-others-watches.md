# Erasing a nick ended watches and rules for other things

**Found by** a model that tested erasure and access. After somebody with the nick `me` was erased, a watch for a link on `t.me` and a rule for "count me in" had ended, and nothing said so.

**Cause.** An order ended if masking would change any part of it. Masking is meant to take too much, and users choose their nicks.

**Fix.** `StandingOrder.is_about` decides for both kinds. Links never count. A name counts beside other words unless it is an everyday word, and a nick counts only if nothing else
is there. The command lists the orders that ended, and those that keep one of the person's words, so that an admin can remove them.

**Test.** `tests/erasure/test_orders.py`.
