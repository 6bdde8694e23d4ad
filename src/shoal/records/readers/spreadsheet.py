"""CSV as spreadsheets save it, read by column name and turned into JSON Lines."""

import csv
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from shoal.records.parse import LINE_TOO_LONG, LONGEST_LINE_BYTES
from shoal.records.readers.cells import name_cell
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.layout import Layout, Places, joined, plain
from shoal.records.readers.rows import PADDING, Converter, Fields, Row
from shoal.records.receipt import RejectedLine

_DELIMITERS = ",;\t|"
_LEAST_COLUMNS = 3  # a time, a user and a text
_HEADER_WITHIN = 30  # lines; a title and notes may stand above it
_MOST_REREAD = 200_000  # lines, beyond four for each line of the file


@dataclass(frozen=True)
class _Header:
    delimiter: str
    names: list[str]
    places: Places

    @classmethod
    def best_reading(cls, line: str, layout: Layout) -> "_Header":
        """The line, split at whichever delimiter gives the most known columns, or else the most columns."""
        readings = [
            cls(delimiter, names := [cell.strip(' \t"') for cell in cells], layout.places(names))
            for delimiter in _DELIMITERS
            for cells in csv.reader([line[: csv.field_size_limit()].strip("\r\n")], delimiter=delimiter)
        ]
        return max(readings, key=cls.likeness)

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

    def put_back_all_but_first(self) -> None:
        self._reread += len(self._taken) - 1
        if self._reread > _MOST_REREAD + 4 * self.row_line:
            raise BadFile(f"{self._source} has too many unpaired quotes to be read, as on line {self.row_line}")
        self.waiting.extendleft(reversed(self._taken[1:]))
        del self._taken[1:]


def has_header(block: bytes, layout: Layout) -> bool:
    """Whether a file that starts like this is CSV, whatever it is called."""
    lines = block[: 1 << 14].splitlines()[:_HEADER_WITHIN]
    if any(line.lstrip().startswith(b"{") for line in lines):
        return False
    return any(len(_Header.best_reading(line.decode(errors="replace"), layout).places) >= 2 for line in lines)


def chunks(converter: Converter, blocks: Iterator[bytes]) -> Iterator[Chunk]:
    """`blocks` end where lines do. A chunk never waits for the next block, unless a quoted cell runs into it."""
    lines = _Lines(converter.source, blocks)
    header = _find_header(converter.source, lines, converter.layout)
    converter.tell(header.places)
    converter.has_ids, converter.has_rooms = "id" in header.places, "room" in header.places
    rows = ((lines.row_line, row) for row in _rows(lines, header))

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
                every = list(map(plain, header.names))
                if twice := [name for name, *_ in header.places.values() if every.count(plain(name)) > 1]:
                    raise BadFile(f'{source} has two columns named "{twice[0].lower()}"; rename or remove one')
                return header
            nearest = max(nearest, header, key=_Header.likeness)
    except csv.Error as error:
        raise BadFile(f"{source} has no header row: {error}") from error
    raise NoMessages(f"{source} has {layout.advice(nearest.places, nearest.names, 'column')}")


def _rows(lines: _Lines, header: _Header) -> Iterator[Fields | RejectedLine | bytes]:
    """For each row, its fields, its rejection, or no bytes if it holds no record."""
    reader = csv.reader(lines, delimiter=header.delimiter, strict=True, skipinitialspace=True)
    columns = {field: list(map(header.names.index, names)) for field, names in header.places.items()}
    while True:
        lines.start_row()
        try:
            yield _fields(next(reader), columns, header.names) or b""
        except StopIteration:
            return
        except csv.Error as error:
            lines.put_back_all_but_first()
            yield RejectedLine(
                lines.row_line, f"a quote is misplaced or never closed, or the row is too long ({error})"
            )
        except ValueError as error:
            yield RejectedLine(lines.row_line, str(error))


def _fields(cells: list[str], columns: dict[str, list[int]], names: list[str]) -> Fields | None:
    if len(cells) > len(names) and any(map(str.strip, cells[len(names) :])):
        raise ValueError(
            f"the row has {len(cells)} cells and the header {len(names)}; quote any cell with a delimiter in it"
        )
    fields = {}
    for field, places in columns.items():
        if places[0] < len(cells):
            cell = cells[places[0]] if len(places) == 1 else joined([cells[at] for at in places if at < len(cells)])
            fields[field] = cell if field == "text" else cell.strip(PADDING)
    if not any(map(str.strip, fields.values())):
        return None
    if "ts" in fields and cells[at := columns["ts"][0]].strip().lower() == names[at].lower():
        return None  # the header again
    for field in ("id", "user", "same_as"):
        if fields.get(field, "")[:1].isdigit():
            fields[field] = name_cell(field, fields[field])
    return fields
