# A link took in the text that followed it

**Found by** a model that tested links, words and files.

**How it showed.** Search and watches missed `https://evil.example에서`, `_https://evil.example_` and seven like them.

**Cause.** A link ended only at a space or at one of a few characters, in its host as in its path.

**Fix.** A host ends where its top-level domain does. A path ends at markup, at wide punctuation, at another link, and at
another script in the middle of a segment.

**Test.** `test_a_link_in_any_markup_is_the_page_that_the_library_opens` in `tests/records/test_links.py`.
