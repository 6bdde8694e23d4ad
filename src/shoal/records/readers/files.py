"""Files, pipes and standard input as chunks of JSON Lines: plain or gzipped, JSON Lines, JSON or CSV."""

import codecs
import io
import os
import re
import select
import zlib
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby
from operator import itemgetter

from shoal.native.lines import count_line_feeds
from shoal.records.parse import LINE_TOO_LONG
from shoal.records.readers import documents, spreadsheet
from shoal.records.readers.chunk import BadFile, Chunk, Unreadable
from shoal.records.readers.diagnosis import diagnosed
from shoal.records.readers.jsonlines import JsonLines
from shoal.records.readers.layout import OWN_LAYOUT, Layout
from shoal.records.readers.objects import ObjectReader
from shoal.records.readers.overlaps import FileOverlaps
from shoal.records.readers.remarks import OnNote, Remarks
from shoal.records.readers.rows import Converter
from shoal.records.receipt import LONGEST_LINE_BYTES, RejectedLine
from shoal.runtime.terminal import counted, note

__all__ = ["GZIP_MARK", "BadFile", "Chunk", "Inputs", "OnUnread", "chunks"]

OnUnread = Callable[[BadFile], object]
Read = Callable[[int], bytes]  # gives at most so many, and none only at the end

GZIP_MARK = b"\x1f\x8b"
_GZIP_FORMAT = 16 + zlib.MAX_WBITS
_LEAST_READ = 4096
_ENDS_IN_RETURN = re.compile(rb"[^\r\n]*+\r++[^\n]")
_TEXT_MARKS = (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE, b"<")
_OTHER_FORMATS = {
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE): "is UTF-16; save it as UTF-8",
    (b"PK\x03\x04", b"\xd0\xcf\x11\xe0"): "is a workbook or a zip archive; save it as CSV UTF-8, or unpack it",
    (b"BZh9", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd"): "is compressed, but not with gzip; unpack it first",
    (b"<!DOCTYPE", b"<!doctype", b"<html", b"<?xml"): "is HTML or XML; export it as JSON or CSV",
    (b"SQLite format 3", b"PAR1", b"ARROW1"): "is a database or a Parquet or Arrow file; export it as JSON or CSV",
}


class Inputs:
    """Files that are read together. A chunk is at most `size_bytes`, but for a longer single line.

    `names` says what to call a file that the user knows by another name than its path. A file that cannot be read
    to its end keeps no other from being read. It is given to `on_unread`, or else raised after them.
    """

    def __init__(
        self,
        paths: Sequence[str],
        size_bytes: int,
        layout: Layout = OWN_LAYOUT,
        on_note: OnNote = note,
        names: Mapping[str, str] | None = None,
        on_unread: OnUnread | None = None,
    ) -> None:
        names = {"-": "standard input", **(names or {})}
        self._remarks, self._on_unread, self._unread = Remarks(on_note), on_unread, list[BadFile]()
        paths = list(dict.fromkeys(paths))  # a file that is named twice adds nothing
        self._overlaps = FileOverlaps() if len(paths) > 1 else None
        self.converters = [
            (path, Converter(names.get(path, path), layout, size_bytes, self._remarks, self._overlaps))
            for path in paths
        ]

    def __iter__(self) -> Generator[Chunk, None, None]:
        yield from self.own_chunks()
        yield from self.finish()

    def own_chunks(self, samples: bool = False) -> Iterator[Chunk]:
        """`samples` is as in `JsonLines`."""
        for path, converter in self.converters:
            try:
                yield from _converted(path, converter, samples)
            except BadFile as error:
                (self._on_unread or self._unread.append)(error)

    def finish(self) -> Iterator[Chunk]:
        """What had to wait until every file had been read."""
        for _, converter in self.converters:
            yield from converter.finish()
        self._remarks.sum_up()
        if overlaps := self._overlaps:
            of_source = {converter.source: converter for _, converter in self.converters}
            for source, rows in groupby(overlaps.further(), key=itemgetter(0)):
                yield from of_source[source].chunks((number, line + b"\n") for _, number, line in rows)
            for count, outcome in ((overlaps.apart, "count apart, as in other rooms"), (overlaps.once, "count once")):
                if count:
                    equal = f"equal rows in several files {outcome} ({counted(count, 'row')})"
                    self._remarks.on_note(f"{equal}; if each file is one room, give --room-from file")
        if self._unread:
            for error in self._unread[:-1]:
                self._remarks.on_note(str(error))
            raise self._unread[-1]


def chunks(
    path: str, size_bytes: int, layout: Layout = OWN_LAYOUT, on_note: OnNote = note
) -> Generator[Chunk, None, None]:
    """One file's. A pipe yields whatever has arrived."""
    return Inputs([path], size_bytes, layout, on_note).__iter__()


def _converted(path: str, converter: Converter, samples: bool) -> Iterator[Chunk]:
    source, remarks = converter.source, converter.remarks
    try:
        with open(0 if path == "-" else path, "rb", closefd=path != "-") as stream:
            os.set_blocking(stream.fileno(), True)  # or a quiet pipe would read as one that has ended
            read = _unzipping(stream) if stream.peek(2).startswith(GZIP_MARK) else partial(_arrived, stream)
            read_chunks = _as_json_lines(converter, read, samples)
            yield from diagnosed(source, read_chunks, not stream.seekable(), remarks)
    except BadFile:
        raise
    except (EOFError, zlib.error) as error:
        raise Unreadable(f"{source} is a damaged or unfinished gzip file: {error}") from error
    except OSError as error:
        raise Unreadable(f"cannot read {source}: {error.strerror or error}") from error


def _arrived(stream: io.BufferedReader, most: int) -> bytes:
    """Waits for some bytes, then takes more only while they are ready."""
    parts = [stream.read1(most)]
    while parts[-1] and (most := most - len(parts[-1])) and _is_ready(stream):
        parts.append(stream.read1(most))
    return b"".join(parts)


def _is_ready(stream: io.BufferedReader) -> bool:
    return bool(select.select([stream], [], [], 0)[0])


def _unzipping(stream: io.BufferedReader) -> Read:
    """Reads as `_arrived` does. The gzip module would wait for a full buffer."""
    member, zipped = zlib.decompressobj(_GZIP_FORMAT), b""

    def read(most: int) -> bytes:
        nonlocal member, zipped
        text = bytearray()
        while len(text) < most:
            if member.eof and (zipped := zipped.lstrip(b"\0")):  # padding may follow a member
                member = zlib.decompressobj(_GZIP_FORMAT)
            if not member.eof:
                text += (piece := member.decompress(zipped, most - len(text)))
                if (zipped := member.unused_data if member.eof else member.unconsumed_tail) or piece:
                    continue
            if (text and not _is_ready(stream)) or not (zipped := stream.read1(1 << 16)):
                break
        if not text and not member.eof:
            raise EOFError("its end is missing")
        return bytes(text)

    return read


def _as_json_lines(converter: Converter, read: Read, samples: bool) -> Iterator[Chunk]:
    source, size_bytes, objects = converter.source, converter.size_bytes, ObjectReader(converter)
    head, is_whole = b"", False
    while len(head) < LONGEST_LINE_BYTES and not is_whole and not documents.is_telling(head, objects):
        more = read(max(size_bytes, _LEAST_READ))
        head, is_whole = (head + more).removeprefix(codecs.BOM_UTF8), not more
    for marks, problem in _OTHER_FORMATS.items():
        if head.startswith(marks) and not documents.has_record(head, objects):
            raise (BadFile if head.startswith(_TEXT_MARKS) else Unreadable)(f"{source} {problem}")
    if head.startswith((b"```", b"//", b"/*", b"#")) and documents.is_document(head.partition(b"\n")[2], objects, True):
        raise BadFile(f"{source} starts with a comment or a code fence, which JSON does not allow; remove it")
    named_csv, first_line = source.lower().removesuffix(".gz").endswith((".csv", ".tsv")), 1
    if documents.is_document(head, objects, is_whole):
        text = yield from documents.chunks(converter, head, read)
        head, first_line = text.rest(), text.line
    elif head and ((named_csv and not head.startswith(b'{"')) or spreadsheet.has_header(head, converter.layout)):
        ends_in_returns = bool(_ENDS_IN_RETURN.match(head))
        blocks = _whole_lines(head, read, size_bytes, spreadsheet.LONGEST_ROW, ends_in_returns)
        yield from spreadsheet.TableReader(converter, blocks, ends_in_returns).chunks()
        head = b""
    json_lines = JsonLines(converter, samples)
    for chunk in _numbered(source, _whole_lines(head, read, size_bytes, LONGEST_LINE_BYTES), size_bytes, first_line):
        yield from json_lines.converted(chunk)
    yield from converter.finish()


def _whole_lines(block: bytes, read: Read, size_bytes: int, longest: int, or_return: bool = False) -> Iterator[bytes]:
    """Blocks that end with a line feed, or a lone return. Of a line past the `longest`, the middle is dropped."""
    rest = b""
    while block:
        or_return |= longest > len(rest) > LONGEST_LINE_BYTES  # a later table's lines may end so
        end = block.rfind(b"\n") + 1 or (block.rfind(b"\r", 0, -1) + 1 if or_return else 0)
        if end:
            yield rest + memoryview(block)[:end]
            rest = block[end:]
        elif len(rest) <= longest:
            rest += block
        block = read(max(size_bytes - len(rest), _LEAST_READ))
    if rest:
        yield rest


def _numbered(source: str, blocks: Iterable[bytes], size_bytes: int, line: int) -> Iterator[Chunk]:
    """Runs of whole lines that fit. A line that does not fit is alone."""
    for block in blocks:
        end = 0
        while (start := end) < len(block):
            fitting = (
                len(block) if (limit := start + size_bytes) >= len(block) else block.rfind(b"\n", start, limit) + 1
            )
            body = block[start : (end := fitting or block.find(b"\n", start) + 1 or len(block))]
            lines = range(line, line := line + count_line_feeds(body, 0, len(body)) + (not body.endswith(b"\n")))
            if len(lines) == 1 and len(body.removesuffix(b"\n")) > LONGEST_LINE_BYTES:
                yield Chunk(source, b"", [], [RejectedLine(lines.start, LINE_TOO_LONG)])
            else:
                yield Chunk(source, body, lines)
