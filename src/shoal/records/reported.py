"""Which relays gave an alias its time. A wrong clock's copy of a rename otherwise looks like a second rename.

Each sighting of an alias is saved as the plain alias, whose copies merge, and a note that also has its relay. A sealed
window has one record for both, with all the relays.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress, groupby, repeat
from operator import attrgetter, not_

import msgspec

from shoal.native import blobs
from shoal.records.parse import Parsed
from shoal.records.record import ALIAS_PREFIX, Alias, encode

_END = "\0"


class ReportedAlias(Alias, frozen=True):
    """Each of the `relays` ends in a NUL."""

    relays: str = ""


REPORTED_PREFIX = encode(ReportedAlias("", 0.0, ""))[:2]
_decode = msgspec.msgpack.Decoder(ReportedAlias).decode


def notes_on(parsed: Parsed) -> Iterator[tuple[int, bytes]]:
    """The row of each alias that names its relay, and its note."""
    if not len(rows := parsed.is_alias.nonzero()[0]):
        return
    some = parsed.only(rows)
    for row, each, relay in zip(rows.tolist(), map(_decode, some.records), some.relays, strict=True):
        if relay:
            yield row, encode(ReportedAlias(each.user, each.ts, each.same_as, relay + _END))


def aliases_among(ordered: bytes) -> bytes:
    """The aliases and their notes, which are next to each other in byte order."""
    return blobs.starting_with(ordered, ALIAS_PREFIX) + blobs.starting_with(ordered, REPORTED_PREFIX)


def aliases_in(blob: bytes) -> list[Alias]:
    """Of a blob of aliases and notes: each alias once, with all its relays."""
    relays = defaultdict[tuple[str, float, str], set[str]](set)
    for each in map(_decode, blobs.split(blob)):
        relays[each.user, each.ts, each.same_as].add(each.relays)
    return [with_relays(Alias(*alias), "".join(sorted(some))) for alias, some in relays.items()]


def merged(blob: bytes) -> bytes:
    """The same, as a blob in byte order."""
    return blobs.ordered(b"".join(map(encode, aliases_in(blob))))


def with_relays(alias: Alias, relays: str) -> Alias:
    return ReportedAlias(alias.user, alias.ts, alias.same_as, relays) if relays else alias


def reported_by(alias: Alias, relays: Iterable[str]) -> Alias:
    return with_relays(alias, "".join(relay + _END for relay in sorted(relays)))


def reported(alias: Alias) -> ReportedAlias:
    """In the one type that a payload can be decoded as."""
    return ReportedAlias(alias.user, alias.ts, alias.same_as, packed_relays(alias))


class PackedAliases(list[Alias]):
    """A list that is pickled as MessagePack, which is ten times as quick. Its aliases come back as reported ones."""

    def __reduce__(self) -> tuple[object, ...]:
        return _unpacked, (msgspec.msgpack.encode(self),)


def _unpacked(packed: bytes) -> list[ReportedAlias]:
    return msgspec.msgpack.decode(packed, type=list[ReportedAlias])


def packed_relays(alias: Alias) -> str:
    return alias.relays if isinstance(alias, ReportedAlias) else ""


def without_relay(aliases: Sequence[Alias]) -> list[Alias]:
    """It makes no Python call for each, since a refresh goes over an hour's."""
    return list(compress(aliases, map(not_, map(getattr, aliases, repeat("relays"), repeat("")))))


def by_name(aliases: Iterable[Alias]) -> dict[str, list[Alias]]:
    """It is quickest if each name's come in runs, as they do in a sealed window."""
    found = defaultdict[str, list[Alias]](list)
    for name, run in groupby(aliases, attrgetter("user")):
        found[name] += run
    return found


def relays_of(alias: Alias) -> list[str]:
    """None are known of an alias that named none, or was saved before they were noted."""
    return packed_relays(alias).split(_END)[:-1]


def plain(aliases: Iterable[Alias]) -> list[Alias]:
    """Without their relays, so that copies are equal."""
    return [Alias(each.user, each.ts, each.same_as) for each in aliases]
