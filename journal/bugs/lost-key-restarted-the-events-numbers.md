# A lost key made webhooks skip later events

**Found by** a model that tested the operator's tools.

**How it showed.** A verdict was given while every node lacked the ledger's key. Once it was back, as many events as had ever been sent never arrived.

**Cause.** The counter of events read as absent, so the numbers began again below each webhook's place.

**Fix.** The first number is given only once the webhooks can be read, which needs the same key. A counter that is behind a webhook's place is moved up to it.

**Test.** The last two tests in `tests/casework/events/test_log.py`.
