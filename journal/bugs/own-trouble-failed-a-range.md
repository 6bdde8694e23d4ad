# One node's trouble published a failed version

The testers of stress and of the design, both models, gave one node 1,100 idle connections and a limit of 1,024 open files. Whenever it
led, it published an empty, failed version, though every other node was well.

Its `OSError` counted as the analysis failing. The lead always had a seat in its own plan, so the second attempt met the same error on
the same node, and two errors failed the range. An error in the lead's own steps failed the range at once.

- An `OSError` other than a want of memory is now the machine's trouble, in a node and in its children. The node only drops out.
- A node whose analysis raised an error gets no seat in the next attempt, even if it is the lead. Another node is then the root.
- A lead that meets an error in its own steps stands back. It fails the range only if another node has met one on that range too.
  It asks them, so nothing new is stored.

A range whose lead always raises an error now fails one turn later. `tests/refresh/test_own_trouble.py` and
`test_a_leads_own_trouble_fails_no_range` show it. [Idle connections](idle-connections-used-up-files.md) are closed as well.
