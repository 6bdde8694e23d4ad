# An escape from a rule raised no alert

**Found by** a model that tested casework. It took a group that was seen before the rule or the webhook.

**Cause.** The alert's key was the bare id, which the webhook knew already.

**Fix.** Each version stores who escaped in it, and that has a key of its own.

**Test.** `test_every_webhook_hears_of_it_once_and_the_row_stays_open` in `tests/casework/test_escapes.py`.
