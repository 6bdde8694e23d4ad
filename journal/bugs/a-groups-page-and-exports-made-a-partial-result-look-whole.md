# A group's page and exports made a partial result look whole

**Found by** a model that tested the console in a browser. The version was interim, or a relay was behind.

**Cause.** The page showed coverage only for missing windows, and the exports had no such columns.

**Fix.** One function says whether a result is partial, for the list and the page. The exports have `relays_behind` and `interim`.

**Test.** `test_a_groups_page_and_its_exports_say_that_a_relay_is_behind` in `tests/node/test_console_work.py`.
