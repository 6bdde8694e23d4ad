# A damaged last copy gave none of its records

**Found by** the developers, who listed it as known.

**Cause.** Only an object has a digest, so nothing shows which of its records are right, and `shoal salvage` did not read it.

**Fix.** `shoal salvage --damaged` unpacks what it can, and says that any line may be changed. It reads the files itself. A node should not run
damaged bytes through its decoders, and doubtful lines must not be mixed with the checked ones of unsealed windows.

Of 300 single flipped bits in an object of 400 messages, 224 left at least nine tenths of the lines right, 13 changed more, and 63 left nothing that could be
unpacked. With 20 messages, which are not stored as columns, those were 149, 10 and 141.

**Test.** `tests/windows/test_damaged.py`, and `test_the_records_of_a_damaged_last_copy_can_be_salvaged_and_sent_again` in `tests/cluster/test_last_copies.py`.
