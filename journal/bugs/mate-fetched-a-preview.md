# A mate fetched an object that never existed

A model that tested stress lost two attempts of a refresh with one node down. The mate had read the dead node's last window ahead, under a provisional digest. The lead had the lane shared out, and
for that the mate fetched the digest as if it named an object.

A seat now asks for the stored object behind any provisional one. `test_a_confirmed_preview_has_exactly_the_sealed_records` checks that it is the sealed one.
