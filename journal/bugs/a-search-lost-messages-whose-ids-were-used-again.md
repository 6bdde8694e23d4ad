# A search lost messages whose ids were used again

**Found by** a model that compared searches with listings. With logs that number their lines anew each hour, a search of a room had 27,677 of 36,000 messages, for good.

**Cause.** A key is a message's id and room. Three places took out everything under a key, at any distance, and then counted again only the records near the slot that had raised the doubt.
They were the rows that the index drops for a recount, the part of a lane's tally that is taken back when lanes share a message, and the page's entries that go with it.

**Fix.** Every row that is dropped for its key has its own slot read. What a lane takes back is now the count of exactly the records that it hands over, and the page loses only those entries.
That also removed a second search of the blocks. The tester had shown the first place, and our own test showed the other two.

**Test.** `test_with_ids_that_others_use_again_far_apart` in `tests/search/test_equals_scan.py`. A first test, with renames everywhere, passed on the old code, because nearly every slot was read for some other doubt.
