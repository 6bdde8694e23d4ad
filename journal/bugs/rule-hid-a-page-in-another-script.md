# A rule hid a page that differed only in another script

**Found by** a model that tested the new reading of links.

**How it showed.** A rule for `pages.example/2024抽奖` hid a crowd that posted `pages.example/2024赠品`.

**Cause.** Another script ends a link inside a segment, since a sentence often goes on there with no space.

**Fix.** Nothing in a text tells the two cases apart, so keywords are as before. A rule also keeps the whole reading of its links, and compares the whole reading of each post's. One that was made from keywords asks that the link's end be among its words.

**Test.** `test_a_rule_tells_pages_apart_that_differ_only_in_another_script` in `tests/records/test_links.py`.
