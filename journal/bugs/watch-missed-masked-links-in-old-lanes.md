# A watch missed masked links in the lanes of old nodes

**Found by** a model that tested the new reading of links.

**How it showed.** During an upgrade, a watch on a site counted only some of 60 masked links to it.

**Cause.** Each lane's first member searched it, by the rules of its own release.

**Fix.** A new node asks with a call that 0.5.0 does not know. It then tries the crew's other members, and at last reads the lane itself. While an old node looks after the watches, it still asks in the old way.

**Test.** `test_a_watch_finds_a_masked_link_in_the_lanes_of_old_nodes` in `tests/search/test_mixed_releases.py`.
