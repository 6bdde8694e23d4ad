"""Notes which of an erased person's own names a late rename has freed, since that half of it cannot be saved.

The next holder's rename from such a name would otherwise be taken for the erased person's, with all that follows it.
"""

from collections.abc import Mapping

import msgspec

from shoal.identity.clocks import AGREE_S
from shoal.ledger.interface import Ledger
from shoal.records.record import Alias, stable_hash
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
