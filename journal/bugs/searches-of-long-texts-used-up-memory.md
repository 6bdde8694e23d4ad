# Four searches of long texts used up a node's memory

A model that tested stress searched 3,400 texts of 100,000 characters for pages of 1,000. All got 500. Every lane sent two pages of whole texts, and a step of few records ran in the node's
own process however long they were.

Steps are now sized by bytes, a stretch with many bytes is counted in parts by key, and a page ends early once it is heavy. The node that was asked stayed at 235 MiB.

A model that tested the fix found that conversations ended early too, though they have no next page. They are now whole, or refused.

`test_long_texts_are_counted_in_parts_and_come_in_shorter_pages` shows it.
