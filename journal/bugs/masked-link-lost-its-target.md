# A masked link lost its target

**Found by** a model that tested links, words and files.

**How it showed.** A crowd posted `[https://raffle.example/enter?ref=chat](https://evil.example/login)`. A benign rule for
the raffle hid it, and neither a search nor a watch found the other site.

**Cause.** The link ran on through `](`, and the target was dropped with the parameter.

**Fix.** A bracket ends a link unless it closes one that the path opened. A tag that holds a link is no longer taken for
styling. See [the design](../links-as-a-browser-opens-them.md).
Two more ways to pass for a vouched link came up while testing the fix, and are closed too: a wide slash, or a styling tag,
before the `@` that a browser takes the host from.

**Test.** `tests/records/test_links.py` and `tests/search/test_links_after_upgrade.py`.
