# A drain of a local node could not be run again

**Found by** the lead, who ran the cases of earlier fixes again.

**How it showed.** On a cluster from `shoal up`, a drain was begun with `--no-wait` and run again after the node had left. It said that there was no such node, and exited with 1.

**Cause.** The command knew a former node by its configuration file. The fix that changes the peer secret made `shoal up` remove that file by itself.

**Fix.** Whoever removes the file leaves an empty `NAME.left` in its place.

**Test.** `test_the_secret_that_a_node_of_shoal_up_had_opens_no_link_once_it_has_left` in `tests/access/test_removed_over_http.py`.
