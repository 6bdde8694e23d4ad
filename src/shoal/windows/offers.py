"""Offers a hash of each record first, so that only what its owner lacks need travel.

An owner asks for a record once, and tells later offerers that it is promised. They offer it again, and send it after
all if it is still not saved. Only "saved" ever spares a record the journey.
"""

from collections.abc import Awaitable, Callable

from xxhash import xxh3_128_digest as digest

from shoal.windows.waves import Lacking, Parcels, Unsaved, Waves

OFFER_ROUNDS = 2


async def share_out(offers: Waves, parcels: Parcels) -> Unsaved:
    """This caller's part of a wave's answer. The first caller that offered a wanted record is asked for it."""
    answer = await offers.submit(parcels)
    for window, whole in answer.items():
        if isinstance(whole, Lacking):
            own = Lacking(whole.wanted.intersection(parcels[window]), whole.promised.intersection(parcels[window]))
            whole.wanted -= own.wanted
            whole.promised |= own.wanted
            answer[window] = own
    return answer


async def offer_then_send(offers: Waves, send: Callable[[Parcels], Awaitable[Unsaved]], parcels: Parcels) -> Unsaved:
    records = {window: dict(zip(map(digest, some), some, strict=True)) for window, some in parcels.items()}
    offered, unsaved = {window: list(some) for window, some in records.items()}, Unsaved()
    for rounds_left in reversed(range(OFFER_ROUNDS)):
        if not offered:
            break
        answer, wanted, again = await share_out(offers, offered), Parcels(), Parcels()
        for window, lacking in answer.items():
            if not isinstance(lacking, Lacking):
                unsaved[window] = lacking
                continue
            if due := lacking.wanted if rounds_left else lacking.wanted | lacking.promised:
                wanted[window] = list(map(records[window].__getitem__, due))
            if lacking.promised:
                again[window] = list(lacking.promised)
        unsaved |= await send(wanted) if wanted else {}
        offered = again
    return unsaved
