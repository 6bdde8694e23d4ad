# An export differed from its page

**Found by** a model that tested the console in a browser. The queue's did after a colleague's verdict, and a query's once it had more records.

**Cause.** The queue had no fingerprint, and a query's covered only groups and verdicts.

**Fix.** The queue has one, and a query's covers its counts and gaps. The counts by day are written from the page.

**Test.** `test_the_queues_export_has_what_its_page_shows_or_is_refused` in `tests/node/test_console_work.py`.
