# Search and watches missed spellings that open a site

**Found by** two models, which tested counting and casework.

**How it showed.** A backslash, a third slash, an ideographic full stop, punycode or a long user part each hid a link from a
watch on its site.

**Cause.** The host was taken as it was spelt, and a keyword was cut to length before its user part was dropped.

**Fix.** A library that follows the URL standard reads every host that is not plain.

**Test.** `test_a_site_or_a_link_finds_just_the_links_that_open_it` in `tests/search/test_terms.py`.
