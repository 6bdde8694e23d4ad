"""Release 0.5.0 began the events' numbers again while it lacked the ledger's key, and webhooks passed over those."""

from shoal.casework.events.log import LAST, EventLog
from shoal.ledger.interface import Ledger


async def move_past_seen(ledger: Ledger) -> None:
    while True:
        counter, subscriptions = await ledger.get(LAST), await EventLog(ledger).subscriptions()
        last, revision = (int(counter.value), counter.revision) if counter else (0, 0)
        seen = max((each.seen for each in subscriptions.values()), default=0)
        if seen <= last or await ledger.swap(LAST, revision, b"%d" % seen):
            return
