"""CSV as spreadsheets save it, read by column name and turned into JSON Lines."""

import csv
import re
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec

from shoal.records.cells import name_cell, time_cell
from shoal.records.chunk import BadFile, Chunk
from shoal.records.parse import LINE_TOO_LONG, LONGEST_LINE_BYTES, NOT_UTF8, Rejected

_MESSAGE_COLUMNS = ("id", "ts", "room", "user", "text")
_ALIAS_COLUMNS = ("ts", "user", "same_as")
_COLUMNS = frozenset({*_MESSAGE_COLUMNS, *_ALIAS_COLUMNS, "relay"})
_DELIMITERS = ",;\t|"
_HEADER_WITHIN = 30  # lines; a title and notes may stand above it
_MOST_REREAD = 200_000  # lines, beyond four for each line of the file


@dataclass(frozen=True)
class _Header:
    delimiter: str
    names: list[str]

    @classmethod
    def best_reading(cls, line: str) -> "_Header":
        """The line, split at whichever delimiter gives the most known columns."""
        readings = [
            cls(delimiter, [re.sub(r"[\s-]+", "_", cell.strip(' \t"').lower()) for cell in cells])
            for delimiter in _DELIMITERS
            for cells in csv.reader([line[: csv.field_size_limit()].strip("\r\n")], delimiter=delimiter)
        ]
        return max(readings, key=lambda reading: len(reading.known))

    @property
    def known(self) -> frozenset[str]:
        return _COLUMNS.intersection(self.names)

    @property
    def complete(self) -> bool:
        return self.known.issuperset(_MESSAGE_COLUMNS) or self.known.issuperset(_ALIAS_COLUMNS)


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


def has_header(block: bytes) -> bool:
    """Whether a file that starts like this is CSV, whatever it is called."""
    lines = block[: 1 << 14].splitlines()[:_HEADER_WITHIN]
    if any(line.lstrip().startswith(b"{") for line in lines):
        return False
    return any(len(_Header.best_reading(line.decode(errors="replace")).known) >= 3 for line in lines)


def chunks(source: str, blocks: Iterator[bytes], size_bytes: int) -> Iterator[Chunk]:
    """`blocks` end where lines do. A chunk never waits for the next block, unless a quoted cell runs into it."""
    lines = _Lines(source, blocks)
    header = _find_header(source, lines)
    body, numbers, rejected = bytearray(), list[int](), list[Rejected]()
    for row in _rows(lines, header):
        if isinstance(row, Rejected):
            rejected.append(row)
        elif row:
            if body and len(body) + len(row) > size_bytes:
                yield Chunk(source, bytes(body), numbers, rejected)
                body, numbers, rejected = bytearray(), [], []
            body += row
            numbers.append(lines.row_line)
        if not lines.waiting and (body or rejected):
            yield Chunk(source, bytes(body), numbers, rejected)
            body, numbers, rejected = bytearray(), [], []


def _find_header(source: str, lines: _Lines) -> _Header:
    nearest = _Header(",", [])
    try:
        for _, line in zip(range(_HEADER_WITHIN), lines, strict=False):
            lines.start_row()
            header = _Header.best_reading(line)
            if header.complete:
                if twice := sorted(name for name in header.known if header.names.count(name) > 1):
                    raise BadFile(f'{source} has two columns named "{twice[0]}"; rename or remove one')
                return header
            nearest = max(nearest, header, key=lambda reading: len(reading.known))
    except csv.Error as error:
        raise BadFile(f"{source} has no header row: {error}") from error
    missing = ", ".join(name for name in _MESSAGE_COLUMNS if name not in nearest.known)
    raise BadFile(f"{source} has no column named {missing}; its header row must name {', '.join(_MESSAGE_COLUMNS)}")


def _rows(lines: _Lines, header: _Header) -> Iterator[bytes | Rejected]:
    """For each row, its JSON line (empty if it holds no record) or its rejection."""
    reader = csv.reader(lines, delimiter=header.delimiter, strict=True, skipinitialspace=True)
    places = {name: header.names.index(name) for name in sorted(header.known)}
    while True:
        lines.start_row()
        try:
            yield _json_line(next(reader), places, len(header.names))
        except StopIteration:
            return
        except csv.Error as error:
            lines.put_back_all_but_first()
            yield Rejected(lines.row_line, f"a quote is misplaced or never closed, or the row is too long ({error})")
        except ValueError as error:
            yield Rejected(lines.row_line, NOT_UTF8 if isinstance(error, UnicodeError) else str(error))


def _json_line(cells: list[str], places: dict[str, int], width: int) -> bytes:
    if len(cells) > width and any(map(str.strip, cells[width:])):
        raise ValueError(
            f"the row has {len(cells)} cells and the header {width}; quote any cell with a delimiter in it"
        )
    fields = {
        name: cells[at] if name == "text" else cells[at].strip() for name, at in places.items() if at < len(cells)
    }
    if not any(map(str.strip, fields.values())) or fields.get("ts", "").lower() == "ts":
        return b""  # an empty row, or the header again
    for name in ("id", "user", "same_as"):
        if fields.get(name, "")[:1].isdigit():
            fields[name] = name_cell(name, fields[name])
    if "ts" in fields:
        fields["ts"] = time_cell(fields["ts"])
    return msgspec.json.encode(fields) + b"\n"
