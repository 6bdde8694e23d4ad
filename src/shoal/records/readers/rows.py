"""One file's rows, of a table or of JSON, as Shoal's own JSON Lines."""

import re
from collections.abc import Iterable, Iterator
from decimal import Decimal

import msgspec
import xxhash

from shoal.records.parse import HALF_A_PAIR, LINE_TOO_LONG, NOT_UTF8
from shoal.records.readers.chunk import Chunk
from shoal.records.readers.dates import Dates, Undecided, refuse_rounded
from shoal.records.readers.facts import is_presence
from shoal.records.readers.joining import joined_time
from shoal.records.readers.layout import ONCE, PADDING, Fields, Layout, Outcome, Shape, plain
from shoal.records.readers.overlaps import FileOverlaps, made_id
from shoal.records.readers.paths import room_in, room_name_in
from shoal.records.readers.remarks import Remarks
from shoal.records.readers.repeats import Repeats
from shoal.records.readers.waiting import HeldBack
from shoal.records.receipt import LONGEST_LINE_BYTES, RejectedLine
from shoal.records.times import epoch_seconds

Row = tuple[int, Outcome | bytes]  # its number in the file; bytes are a line that needs no change

MOST_SHAPES = 1000
NESTED = "nested"  # a key in the fields of a reply that was inside its thread, and may be beside it too
_WAITED = "waited"
_MOST_TIME_DIGITS = 20
_SURE_WHOLE_DATES = 2  # so that one odd row does not settle the earlier ones
_NAMES = ("id", "user", "same_as", "room", "relay", "nick")
_WHOLE = re.compile(r"[0-9]+\.0+")
_AT_MIDNIGHT = (
    "warning: FILES: read a date with no time of day as midnight (COUNT); --map ts=DATE+TIME joins two columns"
)
_NOT_CREATED = (
    'FILES: ignored "created" in COUNT, since it is no time or has two readings; ISO 8601 or --day-order settles it'
)
_encode = msgspec.json.Encoder(decimal_format="number").encode


def name_cell(column: str, cell: str) -> str:
    """A name or an id. A column of numbers with gaps is often saved with ".0" after each."""
    refuse_rounded(column, cell)
    return cell.partition(".")[0] if _WHOLE.fullmatch(cell) else cell


class Converter:
    """Gives a row the id or the room that it lacks. Of the other rows it keeps only what their times show."""

    def __init__(
        self,
        source: str,
        layout: Layout,
        size_bytes: int,
        remarks: Remarks,
        overlaps: FileOverlaps | None = None,
        repeats: Repeats | None = None,
    ) -> None:
        self.source, self.layout, self.size_bytes, self.remarks = source, layout, size_bytes, remarks
        self.room = room_in(source, layout.room_from) if layout.room is None else layout.room
        self._room_name = None if layout.names_room else room_name_in(source)
        self._overlaps, self._repeats = overlaps, repeats or Repeats()
        self._dates, self._undecided = Dates(layout.day_order), HeldBack[Row]()
        self._dates_created = Dates(layout.day_order)
        self._whole_dates = 0  # the sum of the joined times' evidence
        self._shapes, self._has_user_ids, self._has_whole_dates = set[Shape](), False, False

    def tell(self, shape: Shape) -> None:
        """Before a row of this shape."""
        if shape not in self._shapes and len(self._shapes) < MOST_SHAPES:
            self._shapes.add(shape)
            self._has_user_ids |= "nick" in shape.places or plain(shape.places.get("user", ("",))[0]).endswith("id")
            self.remarks.reading(self.source, shape, self.layout)

    def has_read(self, shape: Shape) -> bool:
        return shape in self._shapes

    def leave_out(self, what: str, count: int = 1, noun: str = "item") -> None:
        self.remarks.count(self.source, f"FILES: left out COUNT {what}", noun, count)

    def chunks(self, rows: Iterable[Row], last: bool = False) -> Iterator[Chunk]:
        """Unless these are the `last` rows, one whose time has two readings is kept for `finish`."""
        body, numbers, rejected = bytearray(), list[int](), list[RejectedLine]()
        failure = None
        try:
            for number, line in self._lines(rows, last):
                if isinstance(line, str) or len(line) > LONGEST_LINE_BYTES + 1:
                    rejected.append(RejectedLine(number, line if isinstance(line, str) else LINE_TOO_LONG))
                    continue
                if body and len(body) + len(line) > self.size_bytes:
                    yield Chunk(self.source, bytes(body), numbers, rejected)
                    body, numbers, rejected = bytearray(), [], []
                body += line
                numbers.append(number)
        except Exception as error:  # the rows before it are still given
            failure = error
        if body or rejected:
            yield Chunk(self.source, bytes(body), numbers, rejected)
        if failure:
            raise failure
        if self._whole_dates >= _SURE_WHOLE_DATES and not self._has_whole_dates:  # a pipe may never end
            self._has_whole_dates = True
            yield from self.chunks(self._undecided.taken(), last)

    def finish(self) -> Iterator[Chunk]:
        """The rows that waited for the rest of the file to show how their times are read."""
        return self.chunks(self._undecided.taken(), last=True)

    def _lines(self, rows: Iterable[Row], last: bool) -> Iterator[tuple[int, bytes | str]]:
        for number, row in rows:
            try:
                yield number, self._line(number, row, last) if isinstance(row, dict) else row
            except ValueError as error:
                if isinstance(error, Undecided) and isinstance(row, dict) and not last:
                    self._undecided.add((number, row | {_WAITED: True}))
                else:
                    yield number, _reason(error)

    def _line(self, number: int, fields: Fields, last: bool) -> bytes:
        if "ts" in fields:
            fields["ts"] = self._time(fields, last)
            fields.pop(_WAITED, None)
        if "created" in fields:
            fields["created"] = self._created(str(fields["created"]))
        for name in _NAMES:
            if type(value := fields.get(name)) is str:
                fields[name] = value.strip(PADDING)
            elif type(value) is Decimal:
                fields[name] = int(digits) if (digits := name_cell(name, str(value))).isdecimal() else value
        if self._has_user_ids and type(user := fields.get("user")) is str:
            self.remarks.user_id(self.source, user)
        is_nested, is_once = fields.pop(NESTED, False), fields.pop(ONCE, False)
        if is_join_or_part := not fields.get("text") and is_presence(fields.get("kind")):
            fields.pop("text", None)
        if not fields.get("same_as") and ("text" in fields or is_join_or_part):
            if fields.get("room") is None or (fields["room"] == "" and self.layout.names_room):
                fields["room"] = self.room
                if self._room_name:
                    self.remarks.room_is(self.room, self._room_name)
            if fields.get("id") in (None, "") and "ts" in fields:
                return self._with_made_id(number, fields, is_nested, is_once)
        return _encode(fields) + b"\n"

    def _time(self, fields: Fields, last: bool) -> object:
        if type(ts := fields["ts"]) is tuple:
            ts, shown = joined_time(ts, is_mapped="ts" in self.layout.names)
            self._whole_dates += 0 if fields.get(_WAITED) else shown or 0
            if shown in (0, -1) and self._whole_dates < (0 if last else 1):
                raise Undecided(f'"ts" {ts:.40} may be midnight in another zone; if it is the time, give --map ts=DATE')
        elif type(ts) is Decimal and abs(ts.adjusted()) < _MOST_TIME_DIGITS:
            ts = f"{ts:f}"  # a JSON number with an exponent is how Java writes it, and was not rounded
        elif type(ts) not in (str, int, Decimal):
            return ts
        if len(time := self._dates.time_in(str(ts).strip(), last)) == len("2026-01-31") and time[4] == "-":
            self.remarks.count(self.source, _AT_MIDNIGHT)
        return time

    def _created(self, written: str) -> float | None:
        try:
            return epoch_seconds(self._dates_created.time_in(written, is_at_end=True))
        except ValueError:
            self.remarks.count(self.source, _NOT_CREATED)
            return None

    def _with_made_id(self, number: int, fields: Fields, is_nested: bool, is_once: bool) -> bytes:
        """It is the same in any export that holds the row, and from any relay. A repeat of the row gets its own."""
        ts, text = epoch_seconds(str(fields.get("ts"))), str(fields.get("text", fields.get("kind")))
        digest = xxhash.xxh3_64_intdigest(_encode([ts, str(fields.get("room")), str(fields.get("user")), text]))
        witness = f"nested {fields.get('relay')}" if is_nested else str(fields.get("relay"))
        fields["id"] = made_id(digest, 1 if is_once else self._repeats.count(digest, witness, ts))
        line = _encode(fields) + b"\n"
        if self._overlaps and "text" in fields and not fields.get("room") and not fields.get("relay"):
            self._overlaps.note(self.source, number, digest, ts, text, line)
        return line


def _reason(error: ValueError) -> str:
    """A byte that is not UTF-8 has been read as one of the surrogates from U+DC80 to U+DCFF."""
    if not isinstance(error, UnicodeEncodeError):
        return str(error)
    return NOT_UTF8 if "\udc80" <= error.object[error.start] <= "\udcff" else HALF_A_PAIR
