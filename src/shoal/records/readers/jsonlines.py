"""JSON Lines from other programs. Lines that are Shoal's own are passed on untouched."""

from collections.abc import Iterator
from dataclasses import replace
from decimal import Decimal

import msgspec

from shoal.records.parse import LONGEST_LINE_BYTES, parse
from shoal.records.readers.chunk import Chunk
from shoal.records.readers.objects import ObjectReader
from shoal.records.readers.rows import Converter

SAMPLED_LINES = 4  # an exporter writes a whole column in one way
SMALL_BYTES = 1 << 14  # a chunk up to this size is looked at whole

decode = msgspec.json.Decoder(float_hook=Decimal).decode
UNDECODABLE = (ValueError, msgspec.DecodeError, RecursionError)


class JsonLines:
    """`samples` spares a parse of each chunk, for a caller that parses it anyway and hands back what was rejected."""

    def __init__(self, converter: Converter, samples: bool = False) -> None:
        self._converter, self._objects, self._samples = converter, ObjectReader(converter), samples

    def converted(self, chunk: Chunk, last: bool = False) -> Iterator[Chunk]:
        """`last` is as in `Converter.chunks`."""
        converter, sound = self._converter, set[int]()
        if not converter.layout.names and not converter.layout.names_room:
            parsed = parse(sample(chunk.body), refuses_padding=True) if self._samples else None
            if parsed is None or parsed.rejected or not len(parsed.rows):
                parsed = parse(chunk.body, refuses_padding=True)
            if len(parsed.rows):
                converter.has_ids = converter.has_rooms = True
            if not parsed.rejected:
                yield replace(chunk, is_sampled=self._samples)
                return
            sound = set(parsed.lines)
        lines = enumerate(chunk.body.removesuffix(b"\n").split(b"\n"), 1)
        values = [(chunk.file_line(at), line + b"\n" if at in sound else _object(line)) for at, line in lines if line]
        if chunk.rejected:
            yield Chunk(chunk.source, b"", [], chunk.rejected)
        yield from converter.chunks(self._objects.rows(values), last)
        if last:
            converter.remarks.sum_up()


def sample(body: bytes) -> bytes:
    """Whole lines from the start, the end and between."""
    if len(body) <= SMALL_BYTES:
        return body
    inside = [(len(body) - 1) * step // (SAMPLED_LINES - 1) for step in range(SAMPLED_LINES)]
    return b"".join(body[body.rfind(b"\n", 0, at) + 1 : body.find(b"\n", at) + 1 or None] for at in inside)


def _object(line: bytes) -> object:
    """A line that is no object is left for the parser to name its fault."""
    try:
        value = decode(line) if len(line) <= LONGEST_LINE_BYTES else None
    except UNDECODABLE:
        value = None
    return value if isinstance(value, dict) else line + b"\n"
