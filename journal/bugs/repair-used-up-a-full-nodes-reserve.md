# Repair used up a full node's reserve

**Found by** a model that tested the core. Two nearly full nodes were left out of new windows, fetched every one of them
once it was sealed, and filled their disks. The etcd members beside them crashed.

**Cause.** Only batches checked the reserve. Repair went on until a write failed, and the repair of folded windows looked
only between answers of several megabytes. A full node that stays in a crew, as in a cluster of three, was also sent every
sealed window and every result.

**Fix.** `windows/store/reserve.py` decides. A fetched copy needs its size beyond the reserve, together with the copies
that are being written. A node that is listed as full takes new objects only if they seal its own batches, fold its
windows or belong to an erasure.

Refusing all other objects always was rejected. Nothing expires without results, so a cluster whose disks were all full
could never have made room. A full node therefore still takes them when no two other nodes can write.

**Cost.** A full node's lanes have one copy fewer on their own crew until it has room. The stand-in keeps its copy.

**Test.** `tests/windows/test_disk_reserve.py`.
