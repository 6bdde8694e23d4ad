# Changing a webhook's URL added a second one

**Found by** a model that tested the console in a browser. The old URL went on getting messages.

**Cause.** A webhook was known only by its URL.

**Fix.** A change can name the `id`. Adding one and removing the other would have dropped the events that it was owed.

**Test.** `test_a_webhook_with_a_new_url_is_one_and_keeps_what_it_is_owed` in `tests/node/test_console_work.py`.
