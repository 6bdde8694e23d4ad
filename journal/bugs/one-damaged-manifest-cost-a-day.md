# One damaged manifest cost a lane's whole day

**Found by** the developers, who listed it as known. On a cluster of one node, a flipped bit in one small file made a day's windows missing,
although all their objects were sound.

**Cause.** Once windows are folded, only the manifest says which objects are theirs.

**Fix.** Each holder keeps a second copy in `spares/`, reads one again in each pass, and falls back on it. Manifests of earlier releases get theirs at the
first pass. Making the manifest again from the packs was the other choice. It could not tell an empty window from one whose object is lost too.

**Cost.** One more small file for each manifest, written without a sync.

**Test.** The first in `tests/cluster/test_last_copies.py`.
