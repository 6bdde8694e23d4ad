"""One file's rows, of CSV or JSON, as Shoal's own JSON Lines."""

from collections.abc import Iterable, Iterator, Mapping
from decimal import Decimal
from itertools import chain
from typing import Any

import msgspec
import xxhash

from shoal.records.parse import HALF_A_PAIR, LINE_TOO_LONG, LONGEST_LINE_BYTES, NOT_UTF8
from shoal.records.readers.cells import may_start_with_year, name_cell, time_cell
from shoal.records.readers.chunk import Chunk
from shoal.records.readers.joining import JoinedTime, joined_time
from shoal.records.readers.layout import MARKED_ROOM, SPARE_ROOM, DayOrder, Layout, Places, plain
from shoal.records.readers.overlaps import FileOverlaps, made_id
from shoal.records.readers.paths import room_in, room_name_in
from shoal.records.readers.remarks import Remarks
from shoal.records.readers.repeats import Repeats
from shoal.records.readers.waiting import HeldBack
from shoal.records.receipt import RejectedLine
from shoal.records.times import epoch_seconds

Fields = dict[str, Any]  # a time in several columns is a tuple of their cells
Row = tuple[int, Fields | RejectedLine | bytes]  # its number in the file; bytes are a line that needs no change

PADDING = " \t\n\v\f\r\u00a0"  # around a name, an id or a room, in any format; the parser looks for the same
NESTED = "nested"  # a key in the fields of a reply that was inside its thread, and may be beside it too
_MOST_TIME_DIGITS = 20
_SURE_WHOLE_DATES = 2  # so that one odd row does not settle the earlier ones
_NAMES = ("id", "user", "same_as", "room", "relay", "nick")


def with_one_room(fields: Fields) -> Fields:
    """A marked one, or else the spare one if the row leaves the best place empty."""
    if type(marked := fields.pop(MARKED_ROOM, None)) is str and marked.lstrip(PADDING).startswith("#"):
        fields["room"] = marked
    if (spare := fields.pop(SPARE_ROOM, None)) not in (None, "") and fields.get("room") in (None, ""):
        fields["room"] = spare
    return fields


class Converter:
    """Holds what the rows so far have shown: their day order, if their dates are whole times, and which were equal.

    A row that lacks an id or a room is given one, whatever the other rows have.
    """

    def __init__(
        self,
        source: str,
        layout: Layout,
        size_bytes: int,
        remarks: Remarks,
        overlaps: FileOverlaps | None = None,
        repeats: Repeats | None = None,
    ) -> None:
        self.source, self.layout, self.remarks, self._overlaps = source, layout, remarks, overlaps
        self.room = room_in(source, layout.room_from) if layout.room is None else layout.room
        self._room_name = None if layout.names_room else room_name_in(source)
        self.size_bytes = size_bytes
        self._orders: set[DayOrder] = set()
        self._whole_dates = 0  # the sum of the rows' evidence
        self._undecided, self._on_quarters = HeldBack[Row](), HeldBack[Row]()
        self._repeats = repeats or Repeats()
        self._told = False

    def tell(self, places: Places) -> None:
        """Says once which columns were taken for which fields, where the user did not."""
        if self._told:
            return
        guessed = {each: names for each, names in places.items() if each not in (*self.layout.names, SPARE_ROOM)}
        said = [f"{each} from {'+'.join(names)}" for each, names in guessed.items() if plain(names[0]) != plain(each)]
        if said:
            self._told = True
            self.remarks.reading(self.source, ", ".join(said))

    def chunks(self, rows: Iterable[Row], last: bool = False) -> Iterator[Chunk]:
        """Unless these are the `last` rows, one whose date reads in two ways is kept for `finish`.

        A pipe may never end, so one on a quarter hour is kept only until other rows have shown the dates to be whole.
        """
        yield from self._chunks(rows, last)
        if self._whole_dates >= _SURE_WHOLE_DATES:
            yield from self._chunks(self._on_quarters.taken(), last)

    def _chunks(self, rows: Iterable[Row], last: bool) -> Iterator[Chunk]:
        body, numbers, rejected = bytearray(), list[int](), list[RejectedLine]()
        for number, row in rows:
            try:
                line = self._line(number, row, last) if isinstance(row, dict) else row
            except ValueError as error:
                line = RejectedLine(number, _reason(error))
            if isinstance(line, bytes) and len(line) > LONGEST_LINE_BYTES + 1:
                line = RejectedLine(number, LINE_TOO_LONG)
            if isinstance(line, RejectedLine):
                rejected.append(line)
            elif line:
                if body and len(body) + len(line) > self.size_bytes:
                    yield Chunk(self.source, bytes(body), numbers, rejected)
                    body, numbers, rejected = bytearray(), [], []
                body += line
                numbers.append(number)
        if body or rejected:
            yield Chunk(self.source, bytes(body), numbers, rejected)

    def finish(self) -> Iterator[Chunk]:
        """The rows that waited for the rest of the file to show how their dates are read."""
        return self._chunks(chain(self._on_quarters.taken(), self._undecided.taken()), last=True)

    def _line(self, number: int, fields: Fields, last: bool) -> bytes:
        if type(fields.get("ts")) is tuple:
            fields["ts"] = joined_time(fields["ts"], is_mapped="ts" in self.layout.names)
            self._whole_dates += fields["ts"].evidence
        if isinstance(joined := fields.get("ts"), JoinedTime):
            if joined.if_midnight and self._whole_dates <= 0 and not last:
                self._on_quarters.add((number, fields))
                return b""
            fields["ts"] = joined.if_midnight if joined.if_midnight and self._whole_dates < 0 else joined.text
        if type(ts := fields.get("ts")) in (str, int, Decimal):
            if isinstance(ts, Decimal) and abs(ts.adjusted()) < _MOST_TIME_DIGITS:
                ts = f"{ts:f}"  # a JSON number with an exponent is how Java writes it, and was not rounded
            if not isinstance(time := time_cell(str(ts).strip(), self.layout.day_order), str):
                if len(time) == 1:
                    self._orders.update(time)
                elif not last and not self.layout.day_order:
                    self._undecided.add((number, fields))
                    return b""
                time = self._in_order(time, str(ts))
            fields["ts"] = time
            if not self.layout.day_order and may_start_with_year(str(ts)):
                self.remarks.year_last[self.source] += 1
            if len(time) == len("2026-01-31") and time[4] == "-":
                self.remarks.at_midnight[self.source] += 1
        for name in _NAMES:
            if type(value := fields.get(name)) is str:
                fields[name] = value.strip(PADDING)
        for name in _NAMES if Decimal in map(type, fields.values()) else ():
            if isinstance(value := fields.get(name), Decimal):
                digits = name_cell(name, str(value))
                fields[name] = int(digits) if digits.isdecimal() else value
        is_nested = fields.pop(NESTED, False)
        if not fields.get("same_as") and "text" in fields:
            if fields.get("room") is None or (fields["room"] == "" and self.layout.names_room):
                fields["room"] = self.room
                if self._room_name:
                    self.remarks.room_is(self.room, self._room_name)
            if fields.get("id") in (None, "") and "ts" in fields:
                return self._with_made_id(number, fields, is_nested)
        return _encode(fields) + b"\n"

    def _in_order(self, readings: Mapping[DayOrder, str], cell: str) -> str:
        orders = [self.layout.day_order] if self.layout.day_order else self._orders if len(readings) > 1 else readings
        if len(orders) != 1:
            others = "other rows disagree" if orders else "no other row settles it"
            raise ValueError(
                f'"ts" {cell:.40} does not say which is the day and which the month, and {others}; '
                "give --day-order dmy or mdy"
            )
        (order,) = orders
        if order not in readings:
            raise ValueError(f'"ts" {cell:.40} is not a date in the order {order}')
        return readings[order]

    def _with_made_id(self, number: int, fields: Fields, is_nested: bool) -> bytes:
        """It is the same in any export that holds the row, and from any relay. A repeat of the row gets its own."""
        ts = epoch_seconds(str(fields.get("ts")))
        digest = xxhash.xxh3_64_intdigest(_encode([ts, *(str(fields.get(name)) for name in ("room", "user", "text"))]))
        witness = f"nested {fields.get('relay')}" if is_nested else str(fields.get("relay"))
        fields["id"] = made_id(digest, self._repeats.count(digest, witness, ts))
        line = _encode(fields) + b"\n"
        if self._overlaps and not fields.get("room") and not fields.get("relay"):
            self._overlaps.note(self.source, number, digest, ts, str(fields["text"]), line)
        return line


_encode = msgspec.json.Encoder(decimal_format="number").encode


def _reason(error: ValueError) -> str:
    """A byte that is not UTF-8 has been read as one of the surrogates from U+DC80 to U+DCFF."""
    if not isinstance(error, UnicodeEncodeError):
        return str(error)
    return NOT_UTF8 if "\udc80" <= error.object[error.start] <= "\udcff" else HALF_A_PAIR
