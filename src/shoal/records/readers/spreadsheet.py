"""CSV as spreadsheets save it, read by column name and turned into JSON Lines."""

import csv
import re
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from shoal.records.parse import LINE_TOO_LONG, LONGEST_LINE_BYTES
from shoal.records.readers.cells import name_cell, time_cell
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.joining import joined, joined_time
from shoal.records.readers.layout import Layout, Places
from shoal.records.readers.rows import PADDING, Converter, Fields, Row, with_one_room
from shoal.records.receipt import RejectedLine
from shoal.records.times import epoch_seconds

_DELIMITERS = ",;\t|"
_LEAST_COLUMNS = 3  # a time, a user and a text
_HEADER_WITHIN = 30  # lines; a title and notes may stand above it
_MOST_REREAD = 200_000  # lines, beyond four for each line of the file
_NEAR_S = 10 * 366 * 86_400  # a number further than this from a row's time is no time of the same chat
_MAY_BE_TIME = re.compile(r"^\W*[0-9]|[0-9]:[0-9]")
_LINE_END = re.compile(r"\r\n?|\n")
_NO_ID = frozenset(("null", "\\n", "na", "n/a", "#n/a", "nan", "none", "<na>"))  # as databases, R and pandas write it
_NO_PERSON = frozenset(("NULL", "null", "\\N", "NA", "N/A", "#N/A", "NaN", "<NA>"))  # spelt exactly, for Nan is a name
_STRAY_QUOTE = "a quote is misplaced or never closed"
_QUOTED_ROWS = "that may be short rows, but lie between quotes and are read as part of a text"


@dataclass(frozen=True)
class _Header:
    delimiter: str
    names: list[str]
    places: Places
    is_spaced: bool = False  # a space follows each delimiter, and is no part of the cell

    @classmethod
    def best_reading(cls, line: str, layout: Layout) -> "_Header":
        """The line, split at whichever delimiter gives the most known columns, or else the most columns."""
        readings = [
            cls(
                delimiter,
                names := [cell.strip(' \t"') for cell in cells],
                layout.places(names),
                f"{delimiter} " in line,
            )
            for delimiter in _DELIMITERS
            for cells in csv.reader([line[: csv.field_size_limit()].strip("\r\n")], delimiter=delimiter)
        ]
        return max(readings, key=cls.likeness)

    @cached_property
    def columns(self) -> dict[str, list[int]]:
        return {field: list(map(self.names.index, names)) for field, names in self.places.items()}

    @cached_property
    def least_cells(self) -> int:
        """Of a whole row. Some writers leave out empty cells at its end."""
        return 1 + max(self.columns[field][0] for field in ("ts", "user", "text") if field in self.columns)

    def reader(self, lines: Iterable[str], strict: bool = True) -> Iterator[list[str]]:
        return csv.reader(lines, delimiter=self.delimiter, strict=strict, skipinitialspace=self.is_spaced)

    def checked(self, source: str, layout: Layout) -> "_Header":
        """Names that differ only in case leave a doubt, unless --map spells one exactly."""
        for field, names in self.places.items():
            for name in names:
                is_exact = name in layout.names.get(field, "").split("+")
                if sum(each == name if is_exact else each.lower() == name.lower() for each in self.names) > 1:
                    raise BadFile(f'{source} has two columns named "{name.lower()}"; rename or remove one')
        return self

    def time_in(self, cells: list[str]) -> float | None:
        """In either day order."""
        try:
            time = time_cell(joined_time(_parts(cells, self.columns["ts"]), is_mapped=False).text)
            return epoch_seconds(time if isinstance(time, str) else next(iter(time.values())))
        except ValueError:
            return None

    def likeness(self) -> tuple[int, int]:
        return len(self.places), len(self.names) if self.places else min(len(self.names), _LEAST_COLUMNS)


class _Lines:
    """A file's lines, numbered. Those of a broken row can be put back, so that a stray quote swallows nothing."""

    def __init__(self, source: str, blocks: Iterator[bytes]) -> None:
        self._source, self._blocks = source, blocks
        self._taken: list[bytes] = []
        self._taken_bytes = self._reread = 0
        self.waiting: deque[bytes] = deque()
        self.row_line = 1

    def __iter__(self) -> "_Lines":
        return self

    def __next__(self) -> str:
        while not self.waiting:
            self.waiting.extend(next(self._blocks).splitlines(keepends=True))
        self._taken.append(line := self.waiting.popleft())
        self._taken_bytes += len(line)
        if self._taken_bytes > LONGEST_LINE_BYTES:
            raise csv.Error(LINE_TOO_LONG)
        return line.decode(errors="surrogateescape")

    def start_row(self) -> None:
        self.row_line += len(self._taken)
        self._taken.clear()
        self._taken_bytes = 0

    def of_row(self) -> list[bytes]:
        return self._taken

    def put_back_all_but_first(self) -> None:
        self._reread += len(self._taken) - 1
        if self._reread > _MOST_REREAD + 4 * self.row_line:
            raise BadFile(f"{self._source} has too many unpaired quotes to be read, as on line {self.row_line}")
        self.waiting.extendleft(reversed(self._taken[1:]))
        del self._taken[1:]


def has_header(block: bytes, layout: Layout) -> bool:
    """Whether a file that starts like this is CSV, whatever it is called."""
    is_likely = False
    for line in block[: 1 << 14].splitlines()[:_HEADER_WITHIN]:
        if line.lstrip().startswith(b"{"):
            return False
        places = _Header.best_reading(line.decode(errors="replace"), layout).places
        if not layout.lacking(places):
            return True
        is_likely |= len(places) >= 2
    return is_likely


def chunks(converter: Converter, blocks: Iterator[bytes]) -> Iterator[Chunk]:
    """`blocks` end where lines do. A chunk never waits for the next block, unless a quoted cell runs into it."""
    lines = _Lines(converter.source, blocks)
    header = _find_header(converter.source, lines, converter.layout)
    converter.tell(header.places)
    rows = ((lines.row_line, row) for row in _rows(converter, lines, header))

    def arrived(first: Row) -> Iterator[Row]:
        yield first
        while lines.waiting:
            yield next(rows)

    for row in rows:
        yield from converter.chunks(arrived(row))


def _find_header(source: str, lines: _Lines, layout: Layout) -> _Header:
    nearest = _Header(",", [], {})
    try:
        for _, line in zip(range(_HEADER_WITHIN), lines, strict=False):
            lines.start_row()
            header = _Header.best_reading(line, layout)
            if not layout.lacking(header.places):
                return header.checked(source, layout)
            nearest = max(nearest, header, key=_Header.likeness)
    except csv.Error as error:
        raise BadFile(f"{source} has no header row: {error}") from error
    raise NoMessages(f"{source} has {layout.advice(nearest.places, nearest.names, 'column')}")


def _rows(converter: Converter, lines: _Lines, header: _Header) -> Iterator[Fields | RejectedLine | bytes]:
    """For each row, its fields, its rejection, or no bytes if it holds no record."""
    reader = header.reader(lines)
    while True:
        lines.start_row()
        try:
            cells, fault = next(reader), None
        except StopIteration:
            return
        except csv.Error as error:
            cells, fault = [], str(error)
        has_time = _MAY_BE_TIME.search(_cell(cells, header.columns["ts"]))
        if not has_time and (later := _later_header(converter, lines, header)):
            header, reader = later, later.reader(lines)
            yield b""
            continue
        if fault or _swallows_rows(converter, lines.of_row(), cells, header):
            lines.put_back_all_but_first()
            cause = f", or the row is too long ({fault})" if fault else ", and takes in other rows"
            yield RejectedLine(lines.row_line, _STRAY_QUOTE + cause)
            continue
        try:
            yield _fields(cells, header) or b""
        except ValueError as error:
            yield RejectedLine(lines.row_line, str(error))


def _later_header(converter: Converter, lines: _Lines, header: _Header) -> _Header | None:
    """Files that are joined end to end each bring their own."""
    if len(taken := lines.of_row()) != 1 or not taken[0].strip():
        return None
    later = _Header.best_reading(line := taken[0].decode("utf-8-sig", "replace"), converter.layout)
    if later.delimiter != header.delimiter and header.delimiter in line:
        return None  # it is a row, whose text names columns
    if not converter.layout.lacking(later.places):
        converter.tell(later.places)
        return later.checked(converter.source, converter.layout)
    if len(later.places) >= 2 and later.places.get("ts") == header.places["ts"]:
        advice = converter.layout.advice(later.places, later.names, "column")
        raise BadFile(f"{converter.source} is read no further than line {lines.row_line:,}, a header with {advice}")
    return None


def _swallows_rows(converter: Converter, taken: list[bytes], cells: list[str], header: _Header) -> bool:
    """Whether most lines of a quoted cell are whole rows by themselves, as when two stray quotes have paired up.

    The line that holds the row's own time proves nothing. Nor do lines with fewer cells than the row, which may be a
    pasted log, so they are only named.
    """
    if len(taken) < 2:
        return False
    own_time, widths = header.time_in(cells), list[int]()
    lines = [line.decode(errors="replace") for line in [taken[0].replace(b'"', b""), *taken[1:]]]
    own_line = 0 if own_time is None else len(_LINE_END.findall(" ".join(cells[: header.columns["ts"][0]])))
    inner = [line for number, line in enumerate(lines) if number != own_line and line.strip()]
    for line in inner:
        alone = next(header.reader([line[: csv.field_size_limit()].rstrip("\r\n")], strict=False))
        time = header.time_in(alone) if len(alone) >= header.least_cells else None
        if time is not None and (own_time is None or abs(time - own_time) < _NEAR_S):
            widths.append(len(alone))
    if 2 * sum(width >= min(len(cells), len(header.names)) for width in widths) > len(inner):
        return True
    if 2 * len(widths) > len(inner):
        converter.remarks.left_out[_QUOTED_ROWS][converter.source] += len(widths)
    return False


def _cell(cells: list[str], places: list[int]) -> str:
    if len(places) == 1 and places[0] < len(cells):
        return cells[places[0]]
    return joined(_parts(cells, places))


def _parts(cells: list[str], places: list[int]) -> tuple[str, ...]:
    return tuple(cells[at] for at in places if at < len(cells))


def _fields(cells: list[str], header: _Header) -> Fields | None:
    names = header.names
    if len(cells) > len(names) and any(map(str.strip, cells[len(names) :])):
        raise ValueError(
            f"the row has {len(cells)} cells and the header {len(names)}; quote any cell with a delimiter in it"
        )
    fields: Fields = {}
    for field, places in header.columns.items():
        if places[0] < len(cells):
            cell = _cell(cells, places)
            fields[field] = cell if field == "text" else cell.strip(PADDING)
    if not any(map(str.strip, fields.values())):
        return None
    if "ts" in fields and len(header.columns["ts"]) > 1:
        fields["ts"] = _parts(cells, header.columns["ts"])
    if fields.get("id", "").lower() in _NO_ID:
        del fields["id"]
    if fields.get("same_as") in _NO_PERSON:
        del fields["same_as"]
    fields = with_one_room(fields)
    for field in ("id", "user", "same_as", "room", "relay"):
        if fields.get(field, "")[:1].isdigit():
            fields[field] = name_cell(field, fields[field])
    return fields
