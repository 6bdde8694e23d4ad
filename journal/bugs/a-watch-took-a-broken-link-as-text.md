# A watch took a broken link as text

**Found by** a model that read the code. A watch for `evil[.]example` missed the site.

**Cause.** Only searches and rules mended links.

**Fix.** A watch matches both readings.

**Test.** `test_a_watch_sees_through_disguises_and_a_site_has_its_links` in `tests/casework/test_watches.py`.
