# A cut copy counted twice while releases were mixed

**Found by** the tester of upgrades, a model. It was 1 message of 946, and that run was not kept. Drawn networks in which some relays' stamps have the keys
of 0.3.0 show two causes that fit it. They were not shown on a running cluster.

**First cause.** The vote looks only at stamps under one key whose times disagree. The two releases give one message unlike keys, so a wrong relay that sent to a node
of one release was not compared with relays that sent to the other.

**Fix.** A new key ends in a mark. Where a name has stamps with and without it, the vote takes all of that name's stamps together.
`test_a_relay_is_outvoted_though_a_node_of_another_release_stamped_its_copies` shows it.

**Second cause, still open.** An old key has only a text's first 12 characters. If a slow relay's copy of an edit lands in the second of the first text, each seems to have been sent by both relays,
and the cut copy is not blamed on the slow one. I tried giving such a stamp to the text with its exact time, and otherwise to none. With only old keys, 9 of 16 networks were then still wrong
where 11 had been, and some messages that had been right were not, so I took it out. Those networks put many edits at just the relay's error. The fault ends when the old stamps expire.

**Cost.** The text has 16 bits of the key, where it had 24.

## An edit in the second of its first text

A stamp of 0.3.0 has one key for a text and its edit, and stamps were matched by the whole second. So a slow relay's copy of an edit seemed to come from the first text's
relays too. The stamp has the exact time, and one that is exactly another text's is now that text's alone. `tests/identity/test_known_limits.py` has the test.

If both have the very same time, the stamps are the same whichever relay sent which text. That case is still expected to fail.
