"""Notes which of an erased person's own names a late rename has freed, since that half of it cannot be saved.

The next holder's rename from such a name would otherwise be taken for the erased person's, with all that follows it.
Once a message of the next holder comes, the erasure gives the name up.
"""

from collections.abc import Mapping

import msgspec
import numpy as np

from shoal.identity.clocks import AGREE_S
from shoal.ledger.interface import Ledger
from shoal.records.parse import Parsed
from shoal.records.record import Alias, stable_hash
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Erasure

_decode_times = msgspec.json.Decoder(dict[int, float]).decode


def late_freeings_key(number: int) -> str:
    return f"late-freeings/{number:08}"


async def next_holders_aliases(ledger: Ledger, erasure: Erasure, aliases: Mapping[int, Alias]) -> set[int]:
    """The places of those that lead from such a name. Saved, they would give the next holder to the stand-in."""
    own = {
        place: each
        for place, each in aliases.items()
        if each.ts < erasure.until and not erasure.own.isdisjoint(map(stable_hash, (each.user, each.same_as)))
    }
    while own:
        entry = await ledger.get(key := late_freeings_key(erasure.number))
        freed, places = _followed(old := _decode_times(entry.value) if entry else {}, erasure, own)
        if freed == old or await ledger.swap(key, entry.revision if entry else 0, msgspec.json.encode(freed)):
            return places
    return set()


async def free_for_next_holders(calendar: Calendar, ledger: Ledger, erasure: Erasure, parsed: Parsed) -> None:
    """Narrows the erasure where it would refuse a message from after such a freeing.

    That cannot be undone, since the message is then acknowledged. So it waits for one: the name may yet be taken back.
    """
    is_own = np.isin(parsed.name_hash, np.array(list(erasure.own), np.uint64))
    places = np.flatnonzero(is_own & parsed.is_message & (parsed.ts < erasure.until))
    said = zip(parsed.name_hash[places].tolist(), parsed.ts[places].tolist(), strict=True)
    refused = [(name, ts) for name, ts in said if erasure.held(name, ts)]
    if refused and (entry := await ledger.get(late_freeings_key(erasure.number))):
        free_from = {name: ts + AGREE_S for name, ts in _decode_times(entry.value).items()}
        if left := {name: free_from[name] for name, ts in refused if name in free_from and ts >= free_from[name]}:
            await calendar.narrow_erasure(erasure.number, left)


def _followed(
    old: Mapping[int, float], erasure: Erasure, aliases: Mapping[int, Alias]
) -> tuple[dict[int, float], set[int]]:
    """A name that is given to anybody again may be back with the erased person, and so no longer counts as freed."""
    freed, places = dict(old), set[int]()
    freeings = {(each.user, each.ts) for each in aliases.values() if each.user == each.same_as}
    for place, alias in sorted(aliases.items(), key=lambda each: each[1].ts):
        if alias.user == alias.same_as:
            continue
        user, left = stable_hash(alias.user), stable_hash(alias.same_as)
        if user in freed and alias.ts >= freed[user]:
            del freed[user]
        if left in erasure.own and erasure.is_news(alias):
            if left in freed and alias.ts > freed[left] + AGREE_S:
                places.add(place)
            elif (alias.same_as, alias.ts) in freeings:
                freed[left] = alias.ts
    return freed, places
