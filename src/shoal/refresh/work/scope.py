"""What a range reads: its own slots, the later ones with its late records, and those that may hold copies."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import groupby

import msgspec

from shoal.identity.clocks import AGREE_S, FOREVER, Clocks, Spans, WrongClock, true_spans
from shoal.identity.nearby import Nearby
from shoal.identity.twins import TwinLinks, far_spans
from shoal.refresh.result import Result
from shoal.windows.calendar import Page
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.settings import MOST_SKIPPED, Settings, Window

LISTED_FOR_S = 3_600


class Scope(msgspec.Struct, frozen=True):
    """The range of `ts` to count, the end of the last slot to read, and how far back earlier copies are sought.

    A query also takes the late records of the `open` slots. Copies are also sought `elsewhere`: see `look_elsewhere`.
    `clocks` are the stored table of wrong ones, which may lack what the windows from `measured_to` on show.
    """

    start: int
    end: int
    read_through: int
    since: int
    open: OpenSlots = OpenSlots()
    elsewhere: Spans = ()
    clocks: Clocks = ()
    measured_to: int = FOREVER
    twinned: bytes = b""  # as in `Nearby`
    gaps: tuple[Window, ...] = ()  # earlier windows that no lane is to read
    awaits_until: int = 0  # as in `Nearby`

    def nearby(self, settings: Settings) -> Nearby:
        """What the range is counted by, but for the records around it."""
        until = look_ahead(self.end, self.read_through, settings)
        around = Nearby(self.since, until, (), self.clocks, self.elsewhere, twinned=self.twinned)
        return around._replace(awaits_until=self.awaits_until, is_only_range=settings.single_use)

    def part(self, start: int, end: int, settings: Settings) -> "Scope":
        """Some of the range, counted by itself. Only the last part has copies to await."""
        since, awaits_until = max(look_back(start, end, settings), self.since), self.awaits_until * (end == self.end)
        return msgspec.structs.replace(self, start=start, end=end, since=since, awaits_until=awaits_until)

    def stretches(self, settings: Settings) -> list[range]:
        """The slots that may hold the range's messages or their copies."""
        around = self.since, look_ahead(self.end, self.read_through, settings)
        return [settings.slots(*span) for span in (around, *self.elsewhere)]


def listed_in_full(start: int, end: int, read_through: int, settings: Settings) -> range:
    """The slots of which a result lists every window. Of later ones, it lists those that it needed."""
    beyond_s = max(LISTED_FOR_S + MOST_SKIPPED * settings.window_s, settings.at(end).horizon_s)
    return settings.slots(start, min(read_through, end + beyond_s))


def look_back(start: int, end: int, settings: Settings) -> int:
    """How far back a range looks for earlier copies of its messages.

    A query that starts before the ranges of a longer horizon do gets at least the look-back that its start had.
    """
    kept_from = min(start - settings.at(start + 1).horizon_s, settings.reach_of_changes(start, end))
    return max(start - settings.at(end).horizon_s, int(kept_from), 0)


def look_ahead(end: int, read_through: int, settings: Settings) -> int:
    """How far ahead it looks for later copies, which prevail over those with a slow clock's time."""
    return max(end, min(end + settings.at(end).horizon_s, read_through))


def reach_of_clocks(end: int, clocks: Clocks) -> tuple[int, int]:
    """The most by which a slow clock, and a fast one, may date a record on the wrong side of this time."""
    usual = (each.likely for each in clocks if each.relay and not each.at_times and _may_cross(each, end))
    errors = [0, *(error for both in usual for error in both)]
    return -min(errors), max(errors)


def _may_cross(clock: WrongClock, end: int) -> bool:
    least, most = clock.likely
    return clock.since < end + max(most, 0) and end + min(least, 0) < clock.holds_until


def unsettled_for(end: int, clocks: Clocks, settings: Settings) -> int:
    """For how long after a range records may change it, though no later range says that it has taken a message over."""
    horizon_s = settings.at(end).horizon_s
    has_successor = settings.end_by(end + horizon_s) == end + horizon_s and settings.start_of(end + horizon_s) == end
    _, fast_s = reach_of_clocks(end, clocks)
    return min(fast_s and fast_s + round(AGREE_S), horizon_s) if has_successor else horizon_s


def corrected_slots(slots: Iterable[int], clocks: Clocks, settings: Settings) -> Iterator[tuple[int, int]]:
    """Each of these slots with each one in which its messages may count, once a clock's error is taken off."""
    window_s, clocks = settings.window_s, tuple(each for each in clocks if each.is_taken_off)
    for slot in slots if clocks else ():
        spans = true_spans(slot * window_s, (slot + 1) * window_s, clocks)
        yield from ((slot, other) for span in spans for other in settings.slots(*span))


def look_elsewhere(
    start: int,
    end: int,
    read_through: int,
    links: TwinLinks,
    clocks: Clocks,
    page: Page,
    open_slots: Collection[int] = (),
) -> Spans:
    """Where a range's far copies are: whole slots, which it would not otherwise read in full."""
    settings = page.settings
    scope = Scope(start, end, read_through, look_back(start, end, settings), clocks=clocks)
    kept, first = page.kept_around(start), settings.first_alias_slot(scope.since)
    readable = range(max(kept.start, first), min(kept.stop, settings.slot(read_through)))
    return far_slots(scope, links, settings, lambda slot: slot in readable or slot in open_slots)


def far_slots(scope: Scope, links: TwinLinks, settings: Settings, is_readable: Callable[[int], bool]) -> Spans:
    """The same, among the slots that can be read."""
    until, horizon_s = look_ahead(scope.end, scope.read_through, settings), settings.at(scope.end).horizon_s
    usual = range(-(-scope.since // settings.window_s), settings.slot(until))  # a query may take only part of a slot
    spans = [settings.slots(*span) for span in far_spans(scope.start, scope.end, links, scope.clocks, horizon_s)]
    if slow_s := min(reach_of_clocks(scope.end, scope.clocks)[0], horizon_s):  # the right copies may be in open windows
        spans.append(settings.slots(scope.end, scope.end + slow_s))
    slots = {slot for span in spans for slot in span if slot not in usual and is_readable(slot)}
    return spans_of(sorted(slots), settings)


def spans_of(slots: Sequence[int], settings: Settings) -> Spans:
    """The slots must ascend."""
    runs = ([slot for _, slot in run] for _, run in groupby(enumerate(slots), lambda each: each[1] - each[0]))
    return tuple((run[0] * settings.window_s, (run[-1] + 1) * settings.window_s) for run in runs)


def look_back_retained(start: int, end: int, page: Page) -> int:
    """The same, short of the floor. That is in the way only where no look-back was kept below it."""
    return min(max(look_back(start, end, page.settings), page.kept_from(start)), start)


def scope_of(result: Result) -> Scope:
    """What a recount of it goes by."""
    own, known = Scope(result.start, result.end, result.read_through, result.since), result.coverage
    own = msgspec.structs.replace(own, elsewhere=known.copies_elsewhere, clocks=known.clocks)
    return msgspec.structs.replace(own, twinned=known.given_twinned, awaits_until=known.awaits_until or 0)


def with_only_the_edge_of_open_slots(scope: Scope, links: TwinLinks, page: Page) -> Scope:
    """A range reads the next slot for the right copies of what a slow clock dated too early.

    If that clock's error is taken off, only the first seconds can have copies of what still counts in the range.
    """
    far = far_spans(scope.start, scope.end, links, scope.clocks, page.settings.at(scope.end).horizon_s)
    if any(until > scope.read_through for _, until in far):
        return scope
    kept_s, _ = reach_of_clocks(scope.end, tuple(each for each in scope.clocks if not each.is_taken_off))
    edge = max(scope.end + kept_s + round(3 * AGREE_S), scope.read_through)
    return msgspec.structs.replace(
        scope, elsewhere=tuple((since, min(until, edge)) for since, until in scope.elsewhere if since < edge)
    )
