"""Tables, read by column name: CSV as RFC 4180 has it, and tables parted by tabs with or without quoting.

Where a row ends depends only on the file's quotes, never on what its text looks like. The one exception is for tabs,
which loggers write with no quoting at all: there a quote in one row is never closed by another row. If other
rows show that such a table does quote its cells, a row that can be read both ways is rejected.
"""

import csv
import functools
import io
import re
from collections import deque
from collections.abc import Iterator
from itertools import islice

from shoal.records.parse import LONGEST_TEXT
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.dates import is_time
from shoal.records.readers.exporters.known import NO_EXPORTER, NOTICE_MARKS, OWN_RECORD, why_no_message
from shoal.records.readers.facts import facts_in
from shoal.records.readers.joining import joined, joined_time
from shoal.records.readers.layout import PADDING, TIME_NAMES, Fields, Layout, Outcome, as_documented, plain
from shoal.records.readers.objects import ObjectReader
from shoal.records.readers.quoting import Quoting
from shoal.records.readers.rows import Converter, Row, name_cell
from shoal.records.readers.values import nested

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
_TWO_READINGS = (
    "other rows quote their cells, but the quotes from here to line {:,} may hold either a text or cells of the "
    "table; give --quotes yes or no"
)
_ROW_OR_HEADER = (
    "warning: FILES: read COUNT with both a time and names of columns as a row; "
    "if it is the header of another table, give that table as a file of its own"
)


class _Header:
    def __init__(self, line: str, delimiter: str, layout: Layout) -> None:
        self.delimiter, self._layout, self._is_spaced = delimiter, layout, f"{delimiter} " in line
        self.is_quoted = layout.quotes or delimiter != "\t" or '"' in line  # for sure
        self.dialect = csv.reader([], delimiter=delimiter, strict=True, skipinitialspace=self._is_spaced).dialect
        self.names = self.names_in(line)
        inner = [path for path in layout.paths if path not in self.names and path.split(".")[0] in self.names]
        self.shape = layout.shape(names := self.names + inner, is_table=True)
        self.holds_json = bool(inner or "record" in self.shape.places)  # in a cell that --map reaches into
        self.is_known = self.shape.exporter not in (NO_EXPORTER, OWN_RECORD)
        self.documented = list(map(as_documented, self.names))
        self.has_marks = self.is_known or any(name in self.documented for name in NOTICE_MARKS)
        self.columns = {field: list(map(names.index, places)) for field, places in self.shape.places.items()}
        self._names_a_time = _time_name(layout.names.get("ts", "")).search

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

    def is_whole_row(self, line: str) -> bool:
        """Some writers leave out the empty cells at a row's end."""
        if len(cells := self.split(line)) == len(self.names) and self.delimiter == "\t":
            return bool(self.cell(cells, "user") or self.cell(cells, "ts") or self.holds_json)
        return all(self.cell(cells, each) for each in ("user", "text")) and self._has_time(line)

    def _has_time(self, line: str) -> bool:
        return self.holds_json or bool(_TIME.search(self.cell(self.split(line), "ts")))

    def rows_in(self, lines: list[str]) -> int:
        """How many of the lines that a quote spans may be rows. The cells after its end make none by themselves."""
        first, *others = lines
        enclosed = [line for line in others if self.delimiter in first.rpartition('"')[2] + line.partition('"')[0]]
        return sum(map(self.is_whole_row, [first, *enclosed]))

    def is_several_lines(self, line: str) -> bool:
        """Whether its lone returns end lines. They may be a text's, unless it has too many or few cells for a row."""
        return len(self.split(line)) < _LEAST_COLUMNS or any(self.names_in(line)[len(self.names) :])

    def later(self, line: str) -> "_Header | None":
        """The header that the line would be, since tables that are joined end to end each bring their own.

        A text is one cell, so it cannot name several columns. Nor is it searched for names under another delimiter.
        """
        if not self._names_a_time(f",{line.lower()}") or line.count('"') % 2 or "\r" in line.strip():
            return None
        cells, texts = self.names_in(line), self.columns.get("text")
        if len(cells) < _LEAST_COLUMNS:
            later = _Header.best_reading(line, self._layout)
        elif (later := _Header(line, self.delimiter, self._layout)).shape.lacking and texts and not self.holds_json:
            before_text = _Header.best_reading(" ".join(cells[: min(texts)]), self._layout)
            later = later if before_text.shape.lacking else _Header(line, before_text.delimiter, self._layout)
        is_alike = len(later.columns) > 1 and later.shape.places.get("ts") == self.shape.places.get("ts")
        is_no_row = self.cell(cells, "ts") or len(cells) != len(self.names)
        return later if "ts" in later.columns and (not later.shape.lacking or (is_alike and is_no_row)) else None

    def has_rows_time(self, line: str) -> bool:
        """Whether it has a time where a row does, or as much further on as its cells outnumber the columns."""
        if self.holds_json:
            return bool(_TIME.search(line))
        shifts = range(1 + max(len(cells := self.names_in(line)) - len(self.names), 0))
        times = ([cells[at + shift] for at in self.columns["ts"] if at < len(cells)] for shift in shifts)
        return any(is_time(joined_time(time, "ts" in self._layout.names)[0], self._layout.day_order) for time in times)

    def after_rows(self, lines: list[str]) -> "_Header | None":
        """If lines that a quote spans may be rows of a table with no quoting, the header that holds after them.

        The quote then opens in one row and closes in another. Pasted code or cells have other lines among them.
        """
        header, are_rows = self, list[bool]()
        for line in filter(str.strip, lines):
            if (later := header.later(line)) and not header.has_rows_time(line):
                header = later
            are_rows.append(header.is_whole_row(line))
        ends_in_row = all(are_rows) or (are_rows[-1] and header._has_time(lines[-1]))
        return header if are_rows[0] and ends_in_row and (header is not self or self.rows_in(lines) > 1) else None


@functools.cache
def _time_name(mapped: str) -> re.Pattern[str]:
    """Finds a cell that names a time, as `plain` compares names. It spares most rows a closer look."""
    names = {plain(name) for name in (*TIME_NAMES, mapped, *mapped.split("+"), mapped.split(".")[0]) if name}
    mark = rf"(?>(?:[^\w{_DELIMITERS}]|_)*)"
    spellings = "|".join(mark.join(map(re.escape, name)) for name in sorted(names))
    return re.compile(f"[{_DELIMITERS}]{mark}(?:{spellings}){mark}(?![^{_DELIMITERS}])")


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
    """`blocks` end where lines do. A lone return always ends a line in a table whose header ends so."""

    def __init__(self, converter: Converter, blocks: Iterator[bytes], ends_in_returns: bool) -> None:
        csv.field_size_limit(max(csv.field_size_limit(), LONGEST_ROW))
        self._converter, self._layout, self._objects = converter, converter.layout, ObjectReader(converter)
        self._blocks, self._newline = blocks, "" if ends_in_returns else "\n"
        self._waiting, self._number, self._reread = deque[str](), 0, 0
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

    def _quoted_row(self, line: str, header: _Header) -> tuple[list[str], list[str]]:
        """Its cells, which are none if its quotes do not fit, and the further lines that were taken to find out."""
        taken = list[str]()
        try:
            return next(csv.reader(self._taking(line, taken), header.dialect)), taken
        except csv.Error:
            return [], taken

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
            cells, rest = self._quoted_row(line, _Header(line, delimiter, self._layout))
            header = _Header("".join([line, *rest]), delimiter, self._layout)
            if cells and rest and not header.shape.lacking and not any(map(_TIME.search, rest)):
                return header
            self._put_back(rest)
        return _Header.best_reading(line, self._layout)

    def _take_header(self, header: _Header) -> None:
        """Names that differ only in case leave a doubt, unless --map spells one exactly."""
        for name in (name for names in header.shape.places.values() for name in names):
            is_exact = name in self._layout.paths
            if sum(each == name if is_exact else each.lower() == name.lower() for each in header.names) > 1:
                raise BadFile(f'{self._converter.source} has two columns named "{name.lower()}"; rename or remove one')
        self._header, self._quoting, self._noted_to = header, Quoting(), self._number
        self._converter.tell(header.shape)

    def _arrived(self) -> Iterator[Row]:
        while self._waiting:
            line, number = self._waiting.popleft().lstrip("\r"), self._number + 1
            if "\r" in line.rstrip() and self._header.is_several_lines(line):
                line, *others = io.StringIO(line, newline="")
                self._waiting.extendleft(reversed(others))
            self._number = number
            try:
                if not ((later := self._header.later(line)) and self._follows(later, line)):
                    for outcome in self._outcomes(self._cells(line)):
                        yield number, outcome
            except ValueError as error:
                yield number, str(error)

    def _follows(self, later: _Header, line: str) -> bool:
        """Takes a later header, unless the line has a time. No words can then make anything of it but a row."""
        if self._header.has_rows_time(line):
            if not later.shape.lacking:
                self._converter.remarks.count(self._converter.source, _ROW_OR_HEADER, "line")
            return False
        if later.shape.lacking:
            raise self._stop(f"a header with {later.shape.advice('column')}")
        self._converter.leave_out("among the rows", noun="header")
        self._take_header(later)
        if (newline := "" if line.endswith("\r") else "\n") != self._newline:
            self._newline, self._waiting = newline, deque(io.StringIO("".join(self._waiting), newline=newline))
        return True

    def _stop(self, why: str) -> BadFile:
        return BadFile(f"{self._converter.source} is read no further than line {self._number:,}, {why}")

    def _cells(self, line: str) -> list[str]:
        header = self._header
        if '"' not in line or self._layout.quotes is False:
            self._note_quoting([line], [])
            return header.split(line)
        cells, taken = self._quoted_row(line, header)
        self._note_quoting([line, *taken], cells)
        if cells and (header.is_quoted or not self._is_unquoted([line, *taken], cells)):
            if taken and self._layout.quotes is None and (rows := header.rows_in([line, *taken]) - 1) > 0:
                self._converter.leave_out(_QUOTED_ROWS, rows, "line")
            return cells
        self._put_back(taken)
        self._reread += len(taken)
        if self._reread > _MOST_REREAD + 4 * self._number:
            raise self._stop("because it has too many unpaired quotes; give --quotes no")
        if header.is_quoted:
            raise ValueError(_STRAY_QUOTE)
        if taken:
            self._converter.remarks.count(self._converter.source, _OPEN_QUOTES)
        return header.split(line)

    def _has_two_readings(self, lines: list[str], cells: list[str]) -> bool:
        header, width = self._header, len(self._header.names)
        if not cells or any(cells[width:]):
            return False
        return bool(header.after_rows(lines)) if lines[1:] else len(cells) < width == len(header.split(lines[0]))

    def _note_quoting(self, lines: list[str], cells: list[str]) -> None:
        """Of the lines that were taken last. Each is noted once, and none that lies inside a row with two readings."""
        if self._header.is_quoted or (first := self._number - len(lines) + 1) <= self._noted_to:
            return
        fitting = [] if any(cells[len(self._header.names) :]) else cells
        self._noted_to = self._number if fitting else first
        if not self._has_two_readings(lines, cells):
            self._quoting.note("".join(lines), fitting)

    def _shows_quoting(self) -> bool:
        """If the rows so far leave that open, it looks ahead for one that does not."""
        ahead, size = list[str](), 0
        may_look = self._noted_to <= self._number
        while may_look and self._quoting.is_open and size < LONGEST_ROW and (line := next(self._lines(), None)):
            cells, taken = self._quoted_row(line, self._header) if '"' in line else ([], [])
            ahead += [line, *taken]
            size += len(line) + sum(map(len, taken))
            if self._header.later(line) and not self._header.has_rows_time(line):
                break
            self._note_quoting([line, *taken], cells)
        self._put_back(ahead)
        return self._quoting.is_shown

    def _is_unquoted(self, lines: list[str], cells: list[str]) -> bool:
        """Of lines between tabs that also make one row of these cells."""
        header, width = self._header, len(self._header.names)
        if (is_in_doubt := self._has_two_readings(lines, cells)) and self._shows_quoting():
            raise ValueError(_TWO_READINGS.format(self._number))
        if len(lines) == 1:
            return is_in_doubt
        if (after := header.after_rows(lines)) and after.columns != header.columns and len(cells) == width:
            self._put_back(lines[1:])
            raise self._stop("whose quote may hold a text, or end in another table; give --quotes yes or no")
        return after is not None or any(cells[width:])

    def _outcomes(self, cells: list[str]) -> list[Outcome]:
        header, width = self._header, len(self._header.names)
        if len(cells) > width and any(map(str.strip, cells[width:])):
            return [f"the row has {len(cells)} cells and the header {width}; quote any cell with a delimiter in it"]
        if header.holds_json and any(map(str.strip, cells)):
            return self._objects.outcomes(dict(zip(header.names, cells, strict=False)))
        row = nested(zip(header.documented, cells, strict=False)) if header.has_marks else {}
        kind = why_no_message(row, header.shape.exporter) if row else None
        fields: Fields = {}
        for field, columns in header.columns.items():
            if columns[0] < len(cells):
                cell = cells[columns[0]] if len(columns) == 1 else header.cell(cells, field)
                fields[field] = cell if field == "text" else cell.strip(PADDING)
        if not kind and not any(map(str.strip, fields.values())):
            if any(map(str.strip, cells)):
                self._converter.leave_out("with nothing in the columns that are read", noun="row")
            return []
        if len(times := header.columns["ts"]) > 1 and "ts" in fields:
            fields["ts"] = tuple(cells[column] for column in times if column < len(cells))
        if header.shape.facts:
            by_name = dict(zip(header.names, cells, strict=False))
            fields |= facts_in(header.shape, by_name.get, self._layout.names, is_table=True)
        if header.is_known and not kind:
            self._objects.complete(fields, row, header.shape)
        found = self._objects.of_notice(fields, row, header.shape, kind) if kind else [fields]
        return [each if isinstance(each, str) else _typed(each) for each in map(header.shape.outcome, found)]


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
        if str(fields.get(field, ""))[:1].isdigit():
            fields[field] = name_cell(field, str(fields[field]))
    return fields
