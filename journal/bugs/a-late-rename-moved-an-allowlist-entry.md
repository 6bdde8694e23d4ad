# A late rename moved an entry of the allowlist

**Found by** the model that mended [late renames for verdicts](../late-renames.md). A member was listed, and a rename from just before that arrived afterwards. The name's next holder was then hidden.

**Cause.** An entry meant whoever had the name when it was listed, which a late rename changes.

**Fix.** For a name that is a member's in the newest result, the entry notes the time of one of its present holder's posts there, and means whoever had the name then.
We did not simply ignore every freeing that was unknown at the listing. A bot that is listed before a backlog comes would then lose its entry to one of its own past reconnections.

**Cost.** Listing such names reads their messages of one range, and waits up to five seconds for them.

**Still open.** Any other name goes by the time of its listing, and so does one whose messages cannot be read just then. A verdict whose messages had expired still goes by its range's end, since nothing is left to say when its people spoke.

**Test.** `test_a_rename_that_arrives_after_the_listing_does_not_give_the_entry_to_the_next_holder` in `tests/casework/test_allowlist.py`.
