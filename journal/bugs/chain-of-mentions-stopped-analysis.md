# Mass mentions made one Tucker3 block of any size

**Found by** the tester of central runs, a model. 60,000 messages that each mention twelve neighbours from one long list
failed the range for want of memory.

**Cause.** Large blocks were split only by dropping weak links, and every link of a chain is strong. A chain also has a
rank that grows with its length, so it was solved densely.

**Fix.** A block that still has over 2,000 cells is cut into pieces of 1,000, in breadth-first order along its links.
The order depends only on the links, so it is the same on any seats. No cell is dropped, and confirming joins the
candidates that the pieces of one group give.

**Test.** `test_a_chain_of_words_is_solved_in_pieces` in `tests/detector/test_bounds.py`, and beside it a check that
such chat hides no other group on any seats.

**Cost.** A component that spans pieces is fitted in each, so the fit of such a range differs from the last release's.
The rest of the analysis is still slow on this chat, since the chain gives about one candidate for each name, but it
grows only in proportion.
