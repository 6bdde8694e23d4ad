# A starting node drowned in its peers' handshakes

**Found by** a model that ran 400 machines. One slow machine was not ready for 205 s, and its lane's windows were listed as missing meanwhile. It accepted 7,700 TLS connections in 160 s, which took 52 of its loop's 57 s of CPU, so its own calls to etcd timed out.

**Cause.** A starting node refuses a link with 503, after the handshake. Each peer had only that one failed link, and so spent its whole budget on it, with a dial every 0.3 s. The budget bounded the dialler and not the node that was dialled.

**Fix.** After a 503, a link backs off as if all of its node's links had failed. Peers have about as many links as the starting node has peers, so it gets about ten dials a second in all. It wakes them by its own dials once it is ready.

**Test.** `test_a_node_that_is_starting_is_dialled_as_if_every_link_had_failed` fails without the fix. The fix has not run on real machines.
