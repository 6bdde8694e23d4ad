# One of a relay's logs still vouched for another

**Found by** a model that tested the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Sending one room's log again closed the gap of another room's. The relay was complete with 1,200 of 1,800 messages. | Any file passed for the lost log if no other source lacked that time. | Where a relay has several sources, a file counts only for the one that its name points to. |
| A feed for a new room ended a crashed feed, whose 790 lines were waiting. | Any later feed took the place of every silent one. | Where feeds ran side by side, the successor must be named like the silent one and no other. |
| Any relay's token could end any relay's source. | The call asked only for the right to send. | Ending one takes an admin. |

A relay's only feed is still followed by any later one. Otherwise a log that was renamed would leave its relay behind for a day.

**Tests.** The last in `tests/feeds/test_sent_times.py` and in `tests/refresh/test_delivery.py`, and `tests/access/test_relay_tokens.py`.
