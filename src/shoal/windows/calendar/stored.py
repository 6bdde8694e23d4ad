"""The calendar as the ledger has it: one entry for the page, and one for each filed block of its past."""

from collections.abc import Iterator, Mapping
from itertools import compress
from typing import Any, NamedTuple

import msgspec

from shoal.compat import NEWEST_LEVEL, ReleaseTooOld
from shoal.runtime.network import RetryLater
from shoal.windows.calendar.absence_notes import Absence, AbsenceNotes, Return
from shoal.windows.calendar.downtime import Downtime
from shoal.windows.calendar.openings import Openings, Span
from shoal.windows.calendar.page import Page
from shoal.windows.calendar.position import CalendarPosition
from shoal.windows.calendar.stretches import Stretch, Stretches
from shoal.windows.outage import Outage
from shoal.windows.standing import Standings

KEY = "calendar"
BLOCKS = "past/"
_OPENED, _OUTAGES = BLOCKS + "opened/", BLOCKS + "outages/"


def roster_key(number: int) -> str:
    return f"roster/{number:08}"


def block_key(prefix: str, number: int) -> str:
    return f"{prefix}{number:08}"


def filed_lists(page: Page | None) -> dict[str, Stretches]:
    """A page's lists that have blocks, by the prefix of their keys."""
    if page is None:
        return dict.fromkeys((_OPENED, _OUTAGES), Stretches())
    return {_OPENED: page.openings.past, _OUTAGES: page.downtime.outages}


class _Filed(NamedTuple):
    """The numbers of a list's blocks, and how many stretches of the first are forgotten."""

    first: int = 0
    stop: int = 0
    forgotten: int = 0


class _Format(msgspec.Struct):
    format: int


class StoredPage(CalendarPosition, frozen=True, kw_only=True):
    """Hundreds of nodes may be away in each span, so a span has one bit for each of `ever_away`. Level 1 had names."""

    away: tuple[str, ...] = ()
    slow: tuple[str, ...] = ()
    full: tuple[str, ...] = ()
    absences: dict[str, Absence] = msgspec.field(default_factory=dict)
    returns: dict[str, Return] = msgspec.field(default_factory=dict)
    opened: tuple[tuple[int, int, int, str | tuple[str, ...]], ...] = ()
    ever_away: tuple[str, ...] = ()
    past: tuple[Stretch, ...] = ()
    outages: tuple[Outage, ...] = ()
    unkept: Outage | None = None
    had_one_clock: bool = False
    blocks: dict[str, _Filed] = msgspec.field(default_factory=dict)

    @classmethod
    def read(cls, value: bytes) -> "StoredPage":
        if (level := msgspec.json.decode(value, type=_Format).format) > NEWEST_LEVEL:
            raise ReleaseTooOld(level)
        return msgspec.json.decode(value, type=cls)

    @classmethod
    def of(cls, page: Page) -> "StoredPage":
        spans, downtime = page.openings.spans, page.downtime
        aways = {span.away for span in spans}
        bits = {name: 1 << place for place, name in enumerate(sorted(set[str]().union(*aways)))}
        masks = {away: f"{sum(map(bits.__getitem__, away)):x}" for away in aways}
        lists = {prefix: each for prefix, each in filed_lists(page).items() if each.next_block}
        return cls(
            **_position_of(page),
            **msgspec.structs.asdict(page.standings),
            **msgspec.structs.asdict(page.notes),
            opened=tuple((span.first, span.last, span.roster, masks[span.away]) for span in spans),
            ever_away=tuple(bits),
            past=page.openings.past.recent,
            outages=tuple(Outage(*each) for each in downtime.outages.recent),
            unkept=downtime.unkept,
            had_one_clock=downtime.had_one_clock,
            blocks={key: _Filed(each.first_block, each.next_block, each.forgotten) for key, each in lists.items()},
        )

    def unread(self, earlier: Page | None) -> Iterator[tuple[str, str]]:
        """The ranges of keys that hold the blocks which an earlier page lacks."""
        for prefix, filed in self.blocks.items():
            if (first := max(filed.first, filed_lists(earlier)[prefix].next_block)) < filed.stop:
                yield block_key(prefix, first), block_key(prefix, filed.stop)

    def page(self, entries: Mapping[str, bytes], earlier: Page | None = None) -> Page:
        """The whole page. Its blocks come from the earlier page where that has them, and otherwise from the entries."""

        def whole(prefix: str, recent: tuple[Stretch, ...]) -> Stretches:
            filed, known = self.blocks.get(prefix, _Filed()), filed_lists(earlier)[prefix]
            kept = known.blocks[filed.first - known.first_block :]
            new = (_block(entries, block_key(prefix, each)) for each in range(filed.first + len(kept), filed.stop))
            return Stretches(recent, kept + tuple(new), filed.first, filed.forgotten)

        aways = {mask: self._names_in(mask) for mask in {mask for *_, mask in self.opened}}
        spans = tuple(Span(first, last, roster, aways[mask]) for first, last, roster, mask in self.opened)
        outages = whole(_OUTAGES, tuple((each.start, each.end) for each in self.outages))
        return Page(
            **_position_of(self),
            standings=Standings(self.away, self.slow, self.full),
            notes=AbsenceNotes(self.absences, self.returns),
            openings=Openings(spans, whole(_OPENED, self.past)),
            downtime=Downtime(outages, self.unkept, self.had_one_clock),
        )

    def _names_in(self, mask: str | tuple[str, ...]) -> tuple[str, ...]:
        if isinstance(mask, tuple):
            return mask
        return tuple(compress(self.ever_away, map(int, f"{int(mask, 16):b}"[::-1])))


def _position_of(page: CalendarPosition) -> dict[str, Any]:
    return {name: getattr(page, name) for name in CalendarPosition.__struct_fields__}


def _block(entries: Mapping[str, bytes], key: str) -> tuple[Stretch, ...]:
    if key not in entries:
        raise RetryLater(f"the calendar's entry {key} is missing")
    return msgspec.json.decode(entries[key], type=tuple[Stretch, ...])


def encode_page(page: Page) -> bytes:
    return msgspec.json.encode(StoredPage.of(page))


def decode_page(value: bytes, entries: Mapping[str, bytes] | None = None) -> Page:
    return StoredPage.read(value).page(entries or {})


def new_blocks(page: Page, earlier: Page | None) -> dict[str, bytes]:
    """The entries of the blocks that have been filed since an earlier page."""
    return {
        block_key(prefix, number): msgspec.json.encode(each.blocks[number - each.first_block])
        for prefix, each in filed_lists(page).items()
        for number in range(max(each.first_block, filed_lists(earlier)[prefix].next_block), each.next_block)
    }


def entries_of(page: Page) -> dict[str, bytes]:
    return {KEY: encode_page(page), **new_blocks(page, None)}


def page_in(entries: Mapping[str, bytes]) -> Page:
    return decode_page(entries[KEY], entries)
