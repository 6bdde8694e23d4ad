# A search missed a tag that only a copy in the next block had

**Found by** a model that compared searches with listings. Twelve messages lay just before a slot's end, and their tagged copies just after it. The first slot had no block of the index, and the second had one. A search for the tag found none.

**Cause.** The tagged copy has a row that does not count, since its message counts before the block. Such rows were dropped, and the earlier slot was scanned only for records that have the tag themselves.

**Fix.** A matching row that does not count is counted again from its records, always in a search for a tag, and otherwise unless a row under its key and name does count. All rows under such a key are kept out of a block's ready sums.
The same rule serves a word that only the longer of two copies has.

**Test.** `test_the_tagged_copy_is_in_a_block_and_the_counted_one_in_a_slot_with_none` in `tests/search/test_tags.py`.

**A fault of the first fix.** A row that does not count may have a time in the block before its own. It then took its message out of that block's exemption from recounts, and a later page's total was 1,543 for 1,338.
The existing comparison of searches with scans showed that. Only rows inside their own block's time now do so.
