"""CSV as spreadsheets save it, read by column name and turned into JSON Lines."""

import csv
import re
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec

from shoal.records.chunk import BadFile, Chunk
from shoal.records.parse import LINE_TOO_LONG, LONGEST_LINE_BYTES, NOT_UTF8, Rejected

_MESSAGE_COLUMNS = ("id", "ts", "room", "user", "text")
_ALIAS_COLUMNS = ("ts", "user", "same_as")
_COLUMNS = frozenset({*_MESSAGE_COLUMNS, *_ALIAS_COLUMNS, "relay"})
_DELIMITERS = ",;\t|"
_HEADER_WITHIN = 30  # lines; a title and notes may stand above it

_ROUNDED = re.compile(r"[0-9](?:[.,][0-9]+)?E\+[0-9]+")
_GROUPED = re.compile(r"([0-9]{1,3}([,.' \u00a0\u202f\u2019])[0-9]{3}(?:\2[0-9]{3}){2,})(?:(?!\2)[.,]([0-9]+))?")
_DECIMAL = re.compile(r"([0-9]+)(?:[.,]([0-9]+))?")
_SERIAL_DAYS = range(36_526, 73_051)  # the years 2000 to 2099, as a spreadsheet counts days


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

    def __init__(self, blocks: Iterator[bytes]) -> None:
        self._blocks = blocks
        self._taken: list[bytes] = []
        self.waiting: deque[bytes] = deque()
        self.row_line = 1

    def __iter__(self) -> "_Lines":
        return self

    def __next__(self) -> str:
        while not self.waiting:
            self.waiting.extend(next(self._blocks).splitlines(keepends=True))
        self._taken.append(line := self.waiting.popleft())
        if len(line) > LONGEST_LINE_BYTES:
            raise ValueError(LINE_TOO_LONG)
        return line.decode(errors="surrogateescape")

    def start_row(self) -> None:
        self.row_line += len(self._taken)
        self._taken.clear()

    def put_back_all_but_first(self) -> None:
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
    lines = _Lines(blocks)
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
            header = _Header.best_reading(line)
            if header.complete:
                if twice := sorted(name for name in header.known if header.names.count(name) > 1):
                    raise BadFile(f'{source} has two columns named "{twice[0]}"; rename or remove one')
                return header
            nearest = max(nearest, header, key=lambda reading: len(reading.known))
    except ValueError as error:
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
            yield Rejected(lines.row_line, f"a quote is misplaced or never closed, or a cell is too long ({error})")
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
    if not any(map(str.strip, fields.values())) or (fields.get("ts", "").lower() == "ts"):
        return b""  # an empty row, or the header again
    for name in ("id", "ts", "user", "same_as"):
        if "+" in fields.get(name, "") and _ROUNDED.fullmatch(fields[name]):
            raise ValueError(f'"{name}" {fields[name]:.40} was rounded by a spreadsheet; format that column as text')
    if "ts" in fields:
        fields["ts"] = _time(fields["ts"])
    return msgspec.json.encode(fields) + b"\n"


def _time(cell: str) -> str:
    """Undoes a locale's digit groups and decimal comma. An epoch has three groups or more, so neither is in doubt."""
    if grouped := _GROUPED.fullmatch(cell):
        return f"{grouped[1].replace(grouped[2], '')}.{grouped[3] or 0}"
    if number := _DECIMAL.fullmatch(cell):
        if len(number[1]) == 5 and int(number[1]) in _SERIAL_DAYS:
            raise ValueError(f'"ts" {cell:.40} may be seconds or a spreadsheet\'s count of days; write it as ISO 8601')
        return cell.replace(",", ".")
    return cell
