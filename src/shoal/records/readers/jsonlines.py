"""JSON Lines from other programs. Lines that are Shoal's own are passed on untouched, with any replies inside them."""

import codecs
import re
from collections.abc import Iterator
from dataclasses import replace
from itertools import repeat

from shoal.records.parse import parse
from shoal.records.readers.chunk import Chunk
from shoal.records.readers.jsontext import UNDECODED, decoded
from shoal.records.readers.objects import ObjectReader, may_hold_replies
from shoal.records.readers.rows import Converter, Row
from shoal.records.readers.traversal import Traversal, holds_chat
from shoal.records.receipt import LONGEST_LINE_BYTES

SAMPLED_LINES = 4  # an exporter writes a whole column in one way
SMALL_BYTES = 1 << 14  # a chunk up to this size is looked at whole
_MAY_NEST = re.compile(rb"\[[ \t]*\{")
_OTHER_TEXT = re.compile(rb'"(?:Text|TEXT|(?i:content|message|body|comment)[\w.]{0,8})"[ \t]*:')
_CONTAINER_KEY = re.compile(rb'"([\w .-]{1,60}+)"[ \t]*:[ \t]*[\[{]')


class JsonLines:
    """`samples` spares a parse of each chunk, for a caller that parses it anyway and hands back what was rejected."""

    def __init__(self, converter: Converter, samples: bool = False) -> None:
        self._converter, self._objects, self._samples = converter, ObjectReader(converter), samples

    def converted(self, chunk: Chunk, last: bool = False) -> Iterator[Chunk]:
        """`last` is as in `Converter.chunks`."""
        converter, sound = self._converter, set[int]()
        if not converter.layout.names and not converter.layout.names_room:
            may_speak = b'"kind"' in chunk.body and _OTHER_TEXT.search(chunk.body)  # where the parser sees a join
            may_nest = may_speak or _may_have_replies(chunk.body)
            parsed = parse(sample(chunk.body), refuses_padding=True) if self._samples and not may_nest else None
            if parsed is None or parsed.rejected or not len(parsed.rows):
                parsed = parse(chunk.body, refuses_padding=True)
            if not parsed.rejected and not may_nest:
                yield replace(chunk, is_sampled=self._samples)
                return
            sound = set((parsed.only(parsed.is_message | parsed.is_alias) if may_speak else parsed).lines)
        lines = enumerate(chunk.body.removesuffix(b"\n").split(b"\n"), 1)
        rows = (row for at, line in lines if line for row in self._rows(chunk.file_line(at), line, at in sound))
        if chunk.rejected:
            yield Chunk(chunk.source, b"", [], chunk.rejected)
        yield from converter.chunks(rows, last)
        if last:
            converter.remarks.sum_up()

    def _rows(self, number: int, line: bytes, is_sound: bool) -> list[Row]:
        """A line may be a page of messages. One that is no object is left for the parser to name its fault."""
        line = line.removeprefix(codecs.BOM_UTF8)  # as the parser does on any line
        if is_sound:
            replies = self._objects.replies_in(decoded(line)) if _may_have_replies(line) else []
            return [(number, line + b"\n"), *((number, each) for each in replies)]
        value = UNDECODED if len(line) > LONGEST_LINE_BYTES else decoded(line)
        if holds_chat(value, self._objects):
            return list(Traversal(self._converter, self._objects, repeat(number)).rows_of([value]))
        if isinstance(value, dict):
            return [(number, each) for each in self._objects.outcomes(value)]
        return [(number, line + b"\n")]


def _may_have_replies(lines: bytes) -> bool:
    keys = set(_CONTAINER_KEY.findall(lines)) if _MAY_NEST.search(lines) else ()
    return any(may_hold_replies(key.decode()) for key in keys)


def sample(body: bytes) -> bytes:
    """Whole lines from the start, the end and between."""
    if len(body) <= SMALL_BYTES:
        return body
    inside = [(len(body) - 1) * step // (SAMPLED_LINES - 1) for step in range(SAMPLED_LINES)]
    return b"".join(body[body.rfind(b"\n", 0, at) + 1 : body.find(b"\n", at) + 1 or None] for at in inside)
