# A link took the host of an address in its path

**Found by** a model that tested links, words and files.

**How it showed.** `evil.example/go/https://games.example/login` had the keyword `games.example/login`.

**Cause.** The host was sought after the first `://`, wherever that was.

**Fix.** The scanner notes where the host, the port and the path are as it finds the link, and seeks nothing afterwards.

**Test.** `test_every_link_is_found` in `tests/records/test_links.py`.
