# A disk that could not be erased still gave its old objects

**Found by** the project's own known issues.

**How it showed.** After an erasure was done, an admin fetched an old window by its digest from a node that could not delete it.

**Cause.** A fetch by digest asked any holder.

**Fix.** It asks only nodes that say that every ended erasure has left their disk. While a sound node is still at work on that, the answer is 503.

**Test.** The last of `tests/erasure/test_full_disk.py`.
