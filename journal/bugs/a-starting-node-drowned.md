# A starting node drowned in its peers' handshakes

A model that ran 400 machines saw one slow node take 205 s to get ready. It had accepted 7,700 TLS connections in 160 s, so its own calls to etcd timed out. After an earlier power cut some nodes had taken 125 s, probably for the same reason.

A node that is not ready refuses a link with 503, after the handshake. Each peer's budget of dials counted only its own failed links, so with one failed it dialled again every 0.3 s, and a node has some 60 peers.

A peer now pauses for a quarter of the time by which the refusals have outlasted 5 s, and for at most 5 s. A usual start, and a node that is down, are dialled as before. So a link may come back up to about 5 s after a long start, unless that node calls first.

`test_a_peer_whose_start_takes_long_is_spared_handshakes_until_it_goes` shows it. It has not run on real machines.
