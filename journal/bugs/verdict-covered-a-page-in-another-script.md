# A verdict covered a page that differed only in another script

**Found by** a model that tested the new reading of links.

**How it showed.** A benign verdict on `pages.example/2024抽奖` covered `pages.example/2024赠品`. So did a rule for `pages.example/2024`.

**Cause.** The link's keyword ends where the script changes, and one new word is no departure.

**Fix.** A verdict notes the whole link, as those of 0.5.0 did. It lapses on any new word beyond ASCII, which may be part of the link. Asking that the old end be gone too missed longer names, so only a full list of keywords needs that. A rule allows no letters there that it has not seen.

**Test.** `test_a_verdict_and_a_rule_in_ascii_tell_pages_apart_that_differ_only_in_another_script` in `tests/records/test_links.py`.
