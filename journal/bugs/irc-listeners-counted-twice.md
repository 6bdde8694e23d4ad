# Two IRC listeners counted one message twice

The tester of clients, a model, found it. Two people shared an address and one left. A listener that had seen both keyed the other
by mask, and a newer one by address.

**Cause.** A message's `user` depended on what its listener had seen, and aliases were meant to join the two keys. They were held
back for an hour, in case the one who left was speaking elsewhere.

**Fix.** A message's `user` is now always its mask, which is on the message itself. All copies have one name, so they resolve to
one person whatever any listener believes. Beliefs go only into aliases, which give the mask to the address or to a clone's first
mask. Sending the old alias sooner was the other choice. It would have given the far side's messages to the wrong clone in a
netsplit.

A first alias starts half a second early, to cover the servers' clocks. The earlier 2 s would now have made an ordinary speaker's
alias late at the end of each period, and reissued its result. Times are rounded, so that listeners send equal aliases.

**Test.** tests/feeds/test_speakers.py.

**Cost and limits.** Each speaker without an account costs one alias in each quarter hour in which they speak. Listeners that
disagree can still make one clone two people, or two clones one, but the messages count once.
