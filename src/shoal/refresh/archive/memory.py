"""What one version passes on to the next, stored beside it so that it survives a change of lead."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from shoal.identity.relays import listable
from shoal.refresh.archive.continuity import Continuity, notes_on
from shoal.refresh.archive.freed import Freeings, add_freeings
from shoal.refresh.archive.pooling import Pools, period_matches, query_matches
from shoal.refresh.archive.tracking import Appearance, Known, bounded, give_ids, matches, reunited, track, track_in_both
from shoal.refresh.delivery import with_unknown
from shoal.refresh.result import CoveredRelays, Result
from shoal.windows.settings import Settings


class Memory(msgspec.Struct, frozen=True, omit_defaults=True):
    """`relays` has the start of the last slot in which each known relay was heard.

    `unread` are earlier versions whose own memory could not be read, and is still to be added. `freeings` come from
    the ledger, and are not passed on.

    Where there are group records, `groups` has only those that one result needs, and is not passed on either.
    It `is_in_doubt` if some may be lacking. `others` are as `groups`, but known from the other series of versions.
    No new group may have one of the `stop_gaps`, which lead to other ids.
    """

    relays: dict[str, int] = {}
    groups: list[Known] = []
    unread: list[int] = []
    freeings: Freeings = {}
    is_in_doubt: bool = False
    others: list[Known] = []
    stop_gaps: list[str] = []

    def for_range(self, end: int, settings: Settings) -> "Memory":
        """With only the freeings whose aliases the range that ends then does not read. Of the rest, it knows better."""
        read_from = settings.alias_life.oldest_at(end)
        expired = {name: [ts for ts in times if ts < read_from] for name, times in self.freeings.items()}
        return replace(self, freeings=expired)

    def joined_by(self, earlier: "Memory", version: int) -> tuple["Memory", dict[str, str]]:
        """With what one of the `unread` versions passed on, and the id that this restores for each stop-gap id."""
        relays = earlier.relays | {name: max(start, earlier.relays.get(name, 0)) for name, start in self.relays.items()}
        unread = sorted({*self.unread, *earlier.unread} - {version})
        groups, restored = reunited(self.groups, earlier.groups, version)
        return Memory(relays, groups, unread), restored

    def with_groups(self, others: Iterable[Known]) -> "Memory":
        """With those of the others that it does not have, and with any later verdict that they know of."""
        groups = {each.id: each for each in self.groups}
        for other in others:
            if (own := groups.setdefault(other.id, other)).ruled_at < other.ruled_at:
                groups[other.id] = replace(own, ruled_at=other.ruled_at)
        return replace(self, groups=list(groups.values()))

    def recalling(self, then: dict[str, Known], end: int) -> "Memory":
        """With what was known, by id, when the range that ends at this time was published."""
        groups = [each.recalling(then[each.id], end) if each.id in then else each for each in self.groups]
        return replace(self, groups=groups).with_groups(then.values())

    def apply_to(self, result: Result) -> Pools | None:
        """Gives known groups their ids, and adds the known relays that the result's own range never heard."""
        add_freeings(result, self.freeings)
        self._add_relays(result)
        people, pools = Continuity.of(result), None
        groups = [each.without_strangers(people).as_called(people) for each in self.groups]
        others = [each.as_called(people) for each in self.others]
        if result.long:
            found = (pools := Pools(groups, others, result.groups, result.end)).matches()
        elif result.rooms:  # they may hold only part of a group, and no verdict must pass between it and the whole
            found = [each for each in matches(groups, result.groups, result.end) if each.likeness == 1]
        elif result.version is None:
            found = query_matches(groups, others, result.groups, result.end)
        else:
            found = period_matches(groups, others, result.groups, result.end)
        give_ids(result.groups, found, [*(each.id for each in (*groups, *others)), *self.stop_gaps])
        return pools

    def _add_relays(self, result: Result) -> None:
        known = listable(self.relays)
        result.coverage.relays = [
            CoveredRelays(slot.start, slot.heard, sorted({*slot.silent, *known}.difference(slot.heard)))
            for slot in result.coverage.relays
        ]
        if short := result.coverage.short:
            short.relays = dict(
                sorted(({relay: [(result.start, result.end)] for relay in known} | short.relays).items())
            )
        result.coverage.delivery = with_unknown(
            result.coverage.delivery, known if short or result.coverage.relays else ()
        )

    def after(self, result: Result, settings: Settings, *, with_groups: bool = True) -> "Memory":
        """Completes a numbered result that is about to be published, and returns what to pass on."""
        assert result.version is not None
        pools = self.apply_to(result)
        oldest = settings.message_life.oldest_at(result.end)
        relays = {relay: start for relay, start in self.relays.items() if start >= oldest}
        for slot in result.coverage.relays:
            heard = relays.keys() & slot.heard if result.coverage.relays_capped else slot.heard  # most are made up
            relays |= {relay: max(slot.start, relays.get(relay, 0)) for relay in heard}
        relays = {relay: relays[relay] for relay in listable(relays)}

        people = Continuity.of(result)
        known, result.tracking = {each.id: each.without_strangers(people) for each in self.groups}, {}
        period_s = result.end - settings.end_by(result.end - 1)
        others, span = {each.id: each for each in self.others}, (result.start, result.end, period_s)
        for place, group in enumerate(result.groups):
            past = known.setdefault(group.id, Known(group.id, result.end))
            tracked = track(past.as_called(people), group, *span)
            if other := others.get(group.id):
                tracked = track_in_both(tracked, track(other.as_called(people), group, *span))
            if pools and (found := pools.parts_of(place))[0]:
                tracked.parts, tracked.outside_parts = found
            result.tracking[group.id] = tracked
        if not with_groups:
            return Memory(relays, unread=self.unread, is_in_doubt=self.is_in_doubt)
        now, notes = Appearance(result.end, result.version), notes_on(result)
        known |= {group.id: known[group.id].seen(group, now, notes) for group in result.groups}
        since = int(settings.result_life.oldest_at(result.end))
        return Memory(relays, bounded(list(known.values()), since), self.unread)
