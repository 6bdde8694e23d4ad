# A central run missed a wrong clock in a later file

**Found by** the tester of the central run, a model.

**Cause.** The share of stamps fell with the number of chunks read, as if each had 1,000 sightings of every slot. With a small file for each relay, the last had none.

**Fix.** It goes by the bytes read: all of the first 32 MiB, and then a sample that falls as a node's does. **Cost.** Up to about 300,000 stamps are made in Python.

**Test.** `test_a_slow_clock_in_the_last_of_many_files_is_found`.
