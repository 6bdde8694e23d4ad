"""Tables, read by column name: CSV as RFC 4180 has it, and tables parted by tabs with or without quoting.

Where a row ends depends only on the file's quotes, never on what its text looks like. The one exception is for tabs,
which loggers write with no quoting at all: there a quote never takes in another whole row.
"""

import csv
import io
import re
from collections import deque
from collections.abc import Iterator
from itertools import islice

from shoal.records.parse import LONGEST_TEXT
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.joining import joined
from shoal.records.readers.layout import PADDING, Fields, Layout, Outcome
from shoal.records.readers.objects import ObjectReader
from shoal.records.readers.rows import Converter, Row, name_cell

LONGEST_ROW = 16 << 20  # characters; a quote that is not closed by then is a stray one
_DELIMITERS = ",;\t|"
_LEAST_COLUMNS = 3  # a time, a user and a text
_HEADER_WITHIN = 30  # lines; a title and notes may stand above it
_LONGEST_HEADER = 1 << 17
_MOST_REREAD = 200_000  # lines, beyond four for each line of the file
_TIME = re.compile(r"[0-9]{8}|[0-9]:[0-9]{2}|[0-9][.,/-][0-9]+[.,/-][0-9]")
_NO_ID = frozenset(("null", "\\n", "na", "n/a", "#n/a", "nan", "none", "<na>"))  # as databases, R and pandas write it
_NO_PERSON = frozenset(("NULL", "null", "\\N", "NA", "N/A", "#N/A", "NaN", "<NA>"))  # spelt exactly, for Nan is a name
_STRAY_QUOTE = "a quote is misplaced or never closed; if no cell is quoted, give --quotes no"
_QUOTED_ROWS = "that may be rows, but lie between quotes and are read as part of a text; --quotes no reads them as rows"
_OPEN_QUOTES = (
    "warning: FILES: read COUNT whose quote is still open at its end as it is written; "
    "if this table quotes its cells, give --quotes yes"
)


class _Header:
    def __init__(self, line: str, delimiter: str, layout: Layout) -> None:
        self.delimiter, self._is_spaced = delimiter, f"{delimiter} " in line
        self.is_quoted = layout.quotes or delimiter != "\t" or '"' in line  # for sure
        self.dialect = csv.reader([], delimiter=delimiter, strict=True, skipinitialspace=self._is_spaced).dialect
        self.names = self.names_in(line)
        inner = [path for path in layout.paths if path not in self.names and path.split(".")[0] in self.names]
        self.shape = layout.shape(names := self.names + inner, is_table=True)
        self.holds_json = bool(inner or "record" in self.shape.places)  # in a cell that --map reaches into
        self.columns = {field: list(map(names.index, places)) for field, places in self.shape.places.items()}
        self._time_column = self.columns.get("ts", [0])[0]
        before = f'(?:(?:"[^"]*+")*+[^{delimiter}]*+[{delimiter}]){{{self._time_column}}}'
        self.time_in_place = re.compile(f"{before}[^{delimiter}]*?(?:{_TIME.pattern})").match  # quick, for most rows

    @classmethod
    def best_reading(cls, line: str, layout: Layout) -> "_Header":
        return max((cls(line, each, layout) for each in _DELIMITERS), key=cls.likeness)

    def likeness(self) -> tuple[int, int]:
        return len(self.columns), len(self.names) if self.columns else min(len(self.names), _LEAST_COLUMNS)

    def names_in(self, line: str) -> list[str]:
        line = line[:_LONGEST_HEADER].strip("\ufeff\r\n").replace("\r", " ")
        return [cell.strip(' \t"') for cell in next(csv.reader([line], delimiter=self.delimiter))]

    def split(self, line: str) -> list[str]:
        cells = line.rstrip("\r\n").split(self.delimiter)
        return [cell.lstrip(" ") for cell in cells] if self._is_spaced else cells

    def cell(self, cells: list[str], field: str) -> str:
        return joined(cells[column] for column in self.columns.get(field, ()) if column < len(cells))

    def encloses_row(self, first: str, line: str) -> bool:
        """Whether a quote that the first line leaves open takes in cells of this one, and it may be a row by itself."""
        return self.delimiter in first.rpartition('"')[2] + line.partition('"')[0] and self.is_whole_row(line)

    def is_whole_row(self, line: str) -> bool:
        """Some writers leave out the empty cells at a row's end."""
        if len(cells := self.split(line)) == len(self.names) and self.delimiter == "\t":
            return bool(self.cell(cells, "user") or self.cell(cells, "ts") or self.holds_json)
        return all(self.cell(cells, each) for each in ("user", "text")) and self.has_time(line)

    def has_time(self, line: str) -> bool:
        return self.holds_json or bool(_TIME.search(self.cell(self.split(line), "ts")))

    def may_have_rows_time(self, line: str) -> bool:
        """Whether it has a time where a row does, or as much further on as its cells outnumber the columns."""
        if self.holds_json or "\r" in line.rstrip():  # rows may follow a lone return
            return bool(_TIME.search(line))
        cells, column = line.split(self.delimiter), self._time_column
        return any(map(_TIME.search, cells[column : column + 1 + max(len(cells) - len(self.names), 0)]))

    def may_be_unquoted(self, lines: list[str], cells: list[str]) -> bool:
        """Of lines that also make one row of these cells. Pasted code or cells have other lines among them."""
        first, *others = (line for line in lines if line.strip())
        if not others:
            return len(cells) < len(self.names) == len(self.split(first))
        are_rows = all(map(self.is_whole_row, (first, *others)))
        return are_rows and (len(cells) > len(self.names) or any(self.encloses_row(first, each) for each in others))


def has_header(block: bytes, layout: Layout) -> bool:
    """Whether a file that starts like this is a table, whatever it is called."""
    is_likely = False
    for line in block[: 1 << 14].splitlines()[:_HEADER_WITHIN]:
        if line.lstrip().startswith(b"{"):
            return False
        if not (header := _Header.best_reading(line.decode(errors="replace"), layout)).shape.lacking:
            return True
        is_likely |= len(header.columns) >= 2
    return is_likely


class TableReader:
    """`blocks` end where lines do. A lone return ends a line only in a file whose first line ends so."""

    def __init__(self, converter: Converter, blocks: Iterator[bytes], ends_in_returns: bool) -> None:
        csv.field_size_limit(max(csv.field_size_limit(), LONGEST_ROW))
        self._converter, self._layout, self._objects = converter, converter.layout, ObjectReader(converter)
        self._blocks, self._newline = blocks, "" if ends_in_returns else "\n"
        self._waiting, self._number, self._reread = deque[str](), 0, 0
        self._has_stray_quotes, self._quote_closes_on = False, 0
        nearest = _Header("", ",", self._layout)
        for above, line in enumerate(islice((each for each in self._lines() if each.strip()), _HEADER_WITHIN)):
            if not (header := self._header_from(line)).shape.lacking:
                if above:
                    converter.leave_out("above the header", above, "line")
                self._take_header(header)
                return
            nearest = max(nearest, header, key=_Header.likeness)
        raise NoMessages(f"{converter.source} has {nearest.shape.advice('column')}")

    def chunks(self) -> Iterator[Chunk]:
        """A chunk never waits for the next block, unless a quoted cell runs into it."""
        while self._has_more():
            yield from self._converter.chunks(self._arrived())

    def _has_more(self) -> bool:
        if not self._waiting and (block := next(self._blocks, None)):
            self._waiting.extend(io.StringIO(block.decode(errors="surrogateescape"), newline=self._newline))
        return bool(self._waiting)

    def _lines(self) -> Iterator[str]:
        while self._has_more():
            self._number += 1
            yield self._waiting.popleft()

    def _put_back(self, lines: list[str]) -> None:
        self._number -= len(lines)
        self._waiting.extendleft(reversed(lines))

    def _rest_of_row(self, line: str, delimiter: str) -> list[str]:
        """Takes the lines that this one's quotes run on into, unless they do not fit."""
        taken = list[str]()
        try:
            next(csv.reader(self._taking(line, taken), delimiter=delimiter, strict=True))
        except csv.Error:
            self._put_back(taken)
            return []
        return taken

    def _taking(self, line: str, taken: list[str]) -> Iterator[str]:
        yield line
        size = 0
        for more in self._lines():
            taken.append(more)
            if (size := size + len(more)) > LONGEST_ROW:
                return
            yield more

    def _header_from(self, line: str) -> _Header:
        """A quoted name may have several lines, but none with a time in it."""
        for delimiter in _DELIMITERS if line.count('"') % 2 else "":
            rest = self._rest_of_row(line, delimiter)
            header = _Header("".join([line, *rest]), delimiter, self._layout)
            if rest and not header.shape.lacking and not any(map(_TIME.search, rest)):
                return header
            self._put_back(rest)
        return _Header.best_reading(line, self._layout)

    def _take_header(self, header: _Header) -> None:
        """Names that differ only in case leave a doubt, unless --map spells one exactly."""
        for name in (name for names in header.shape.places.values() for name in names):
            is_exact = name in self._layout.paths
            if sum(each == name if is_exact else each.lower() == name.lower() for each in header.names) > 1:
                raise BadFile(f'{self._converter.source} has two columns named "{name.lower()}"; rename or remove one')
        self._header = header
        self._converter.tell(header.shape)

    def _arrived(self) -> Iterator[Row]:
        while self._waiting:
            line, number = self._waiting.popleft(), self._number + 1
            self._number = number
            try:
                if not self._is_later_header(line):
                    for outcome in self._outcomes(self._cells(line)):
                        yield number, outcome
            except ValueError as error:
                yield number, str(error)

    def _is_later_header(self, line: str) -> bool:
        """Files that are joined end to end each bring their own. No text can make one of a row, whose time stays."""
        header = self._header
        if (
            header.time_in_place(line)
            or header.may_have_rows_time(line)
            or not line.strip()
            or "ts" not in header.columns
        ):
            return False
        time = header.cell(cells := header.names_in(line), "ts")
        if line.count('"') % 2 or time[:1].isdigit() or _TIME.search(time):
            return False
        later = _Header(line, header.delimiter, self._layout) if cells[1:] else _Header.best_reading(line, self._layout)
        is_alike = len(later.columns) > 1 and later.shape.places.get("ts") == header.shape.places["ts"]
        if later.shape.lacking and not (is_alike and (time or len(cells) != len(header.names))):
            return False
        if later.names != header.names and self._may_be_in_quotes():
            raise ValueError("the line may be another header, or part of a quoted text; give --quotes yes or no")
        if later.shape.lacking:
            where = f"{self._converter.source} is read no further than line {self._number:,}"
            raise BadFile(f"{where}, a header with {later.shape.advice('column')}")
        self._converter.leave_out("among the rows", noun="header")
        self._take_header(later)
        return True

    def _may_be_in_quotes(self) -> bool:
        """Whether a quote between tabs that was read as it is written can still be closed, further on."""
        if self._has_stray_quotes and self._number > self._quote_closes_on:
            rest = self._rest_of_row('"', self._header.delimiter)
            self._has_stray_quotes, self._quote_closes_on = bool(rest), self._number
            self._put_back(rest)
        return self._has_stray_quotes

    def _cells(self, line: str) -> list[str]:
        header, taken = self._header, list[str]()
        if '"' not in line or self._layout.quotes is False:
            return header.split(line)
        self._has_stray_quotes &= not line.count('"') % 2
        try:
            lines = self._taking(line, taken)
            cells = next(csv.reader(lines if header.is_quoted else self._within_one_row(lines), header.dialect))
        except csv.Error:
            cells = []
        if not cells or (not header.is_quoted and header.may_be_unquoted([line, *taken], cells)):
            self._put_back(taken)
            self._reread += len(taken)
            self._has_stray_quotes |= bool(taken) and not header.is_quoted
            if self._reread > _MOST_REREAD + 4 * self._number:
                problem = f"has too many unpaired quotes to be read, as on line {self._number}; give --quotes no"
                raise BadFile(f"{self._converter.source} {problem}") from None
            if header.is_quoted:
                raise ValueError(_STRAY_QUOTE) from None
            if taken:
                self._converter.remarks.count(self._converter.source, _OPEN_QUOTES)
            return header.split(line)
        if taken and self._layout.quotes is None:
            rows = header.is_whole_row(line) + sum(header.encloses_row(line, each) for each in taken)
            if rows > 1:
                self._converter.leave_out(_QUOTED_ROWS, rows - 1, "line")
        return cells

    def _within_one_row(self, lines: Iterator[str]) -> Iterator[str]:
        """Ends where the first line's quote would take in a header, or another whole row that has a time."""
        yield (first := next(lines))
        header, rows = self._header, int(self._header.is_whole_row(first))
        for line in lines:
            rows += header.encloses_row(first, line) and header.has_time(line)
            if rows > 1 or (line.count("\t") > 1 and not _Header(line, "\t", self._layout).shape.lacking):
                return
            yield line

    def _outcomes(self, cells: list[str]) -> list[Outcome]:
        header, width = self._header, len(self._header.names)
        if len(cells) > width and any(map(str.strip, cells[width:])):
            return [f"the row has {len(cells)} cells and the header {width}; quote any cell with a delimiter in it"]
        if header.holds_json and any(map(str.strip, cells)):
            return self._objects.outcomes(dict(zip(header.names, cells, strict=False)))
        fields: Fields = {}
        for field, columns in header.columns.items():
            if columns[0] < len(cells):
                cell = cells[columns[0]] if len(columns) == 1 else header.cell(cells, field)
                fields[field] = cell if field == "text" else cell.strip(PADDING)
        if not any(map(str.strip, fields.values())):
            if any(map(str.strip, cells)):
                self._converter.leave_out("with nothing in the columns that are read", noun="row")
            return []
        if len(times := header.columns["ts"]) > 1 and "ts" in fields:
            fields["ts"] = tuple(cells[column] for column in times if column < len(cells))
        outcome = header.shape.outcome(fields)
        return [outcome if isinstance(outcome, str) else _typed(outcome)]


def _typed(fields: Fields) -> Outcome:
    """A table writes numbers, and the lack of a value, as text."""
    if len(fields.get("text", "")) > LONGEST_TEXT:
        return f"the row is too long: its text is longer than {LONGEST_TEXT:,} characters"
    if fields.get("id", "").lower() in _NO_ID:
        del fields["id"]
    if (word := fields.get("same_as")) in _NO_PERSON:
        if all(fields.get(name, "") in ("", word) for name in ("id", "room", "text")):
            return f'"same_as" {word} may be a name or no value; send this row as JSON'
        del fields["same_as"]
    for field in ("id", "user", "same_as", "room", "relay"):
        if fields.get(field, "")[:1].isdigit():
            fields[field] = name_cell(field, fields[field])
    return fields
