# A mention after a site hid the site

**Found by** a model that read the new rules for links.

**How it showed.** `https://evil.example,@bob.smith` gave only `bob.smith`.

**Cause.** That is what a browser opens, and so does a client that takes all up to the next space for the link. One that ends a link at punctuation opens the first site.

**Fix.** If what a browser takes for the user is a site and then punctuation, both are keywords.

**Test.** `test_every_link_is_found` in `tests/records/test_links.py`.
