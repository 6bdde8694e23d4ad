# An erasure or a look-up held all the messages of its names

**Found by** the project's own known issues.

**How it showed.** A node held every retained record of a name at once, however many there were.

**Cause.** The survey gathered whole records, though it needs only their times, ids and nicks.

**Fix.** The lanes weigh the messages first. Past an eighth of the node's memory, it reads them in parts by their ids, one part at a time on a node. Of each part it keeps an
outline: what lies near an alias, and the first and last of each slot with a count of the rest. Versions whose count would be too heavy get null counts.

**Cost.** Each part reads the name's windows again.

**Test.** `tests/erasure/test_heavy.py`, which also checks that an outline gives the same erasure as all the messages.
