"""Speaks once for a whole file that has no readable line, no text or no usable times, not once for each line."""

import time
from collections.abc import Iterator

from shoal.records.parse import parse
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.jsonlines import sample
from shoal.records.readers.layout import holds_record
from shoal.records.readers.remarks import Remarks
from shoal.records.receipt import RejectedLine
from shoal.records.record import Message, decode

NAMED_SINGLY = 3  # so few bad lines are reported as in any other file
HOPELESS = 100_000  # bad lines before the first good one; a pipe may never end
SUSPECT, SUSPECT_S = 100, 2.0  # so many of them, from a pipe that has gone on for this long, earn a warning
_TELLING_MESSAGES = 20  # fewer may well share a time
_LOOKED_AT_WHOLE = 100_000  # messages; of the times after those, a sample will do
_BEFORE_CHAT_S, _YEAR_S = 4e8, 366 * 86_400  # the first is in 1982
_NO_TEXTS = "warning: every text in FILES is empty, so no words link its users; --map text=NAME names the texts"
_WRAPPED = "warning: every text in FILES holds a whole record; --map record=text reads those"
_COARSE = (
    "warning: the times in FILES are all equal, or whole hours apart, which can hide groups; "
    "--map ts=NAME names the times, and --map ts=DATE+TIME joins two columns"
)
_FAR_OFF = "warning: the times in FILES are all before 1983 or years ahead; if they are dates, write them as ISO 8601"


def diagnosed(source: str, chunks: Iterator[Chunk], is_pipe: bool, remarks: Remarks) -> Iterator[Chunk]:
    """The same chunks. Once their messages have shown each warning to be wrong, they cost nothing."""
    bad, held, readable = list[RejectedLine](), list[Chunk](), False
    warn_at = time.monotonic() + SUSPECT_S if is_pipe else None
    warnings, first_ts, messages = {_NO_TEXTS, _WRAPPED, _COARSE, _FAR_OFF}, 0.0, 0
    for chunk in chunks:
        for body in (sample(chunk.body), chunk.body)[: 1 + (messages < _LOOKED_AT_WHOLE or _NO_TEXTS in warnings)]:
            if len(ts := (parsed := parse(body)).ts[parsed.is_message]):
                first_ts = first_ts or ts[0]
                if ((ts - first_ts) % 3600).any():
                    warnings.discard(_COARSE)
                if ((ts > _BEFORE_CHAT_S) & (ts < time.time() + 2 * _YEAR_S)).any():
                    warnings.discard(_FAR_OFF)
                if _WRAPPED in warnings and any(_texts(parsed.records)):
                    warnings -= {_NO_TEXTS} if all(map(holds_record, _texts(parsed.records))) else {_NO_TEXTS, _WRAPPED}
            if not warnings:
                yield from (*held, chunk)
                yield from chunks
                return
        messages, readable = messages + len(ts), readable or bool(len(parsed.rows))
        if not readable:
            rejected = [RejectedLine(chunk.file_line(each.line), each.reason) for each in parsed.rejected]
            chunk = Chunk(source, b"", [], rejected + chunk.rejected)
            bad += chunk.rejected
        held.append(chunk)
        if readable or len(bad) <= NAMED_SINGLY:
            yield from held
            held.clear()
        elif len(bad) >= HOPELESS:
            break
        elif warn_at and len(bad) >= SUSPECT and time.monotonic() > warn_at:
            warn_at = None
            remarks.on_note(
                f"warning: {source} has had no line that can be read so far. Line {bad[0].line}: {bad[0].reason}"
            )
    if held:
        first = min(bad, key=lambda each: each.line)
        if all("not a JSON object; write" in each.reason or "UTF-8" in each.reason for each in bad[:SUSPECT]):
            raise BadFile(f"{source} is not JSON Lines, JSON, or CSV with a header row, in UTF-8")
        raise (NoMessages if all(map(is_no_message, bad)) else BadFile)(
            f"{source} has no line that can be read, of {len(bad):,} tried. Line {first.line}: {first.reason}"
        )
    for warning in sorted(warnings - {_WRAPPED} if _NO_TEXTS in warnings else warnings):
        if messages >= (1 if warning is _NO_TEXTS else _TELLING_MESSAGES):
            remarks.count(source, warning)


def is_no_message(rejected: RejectedLine) -> bool:
    """Whether the row is of some other kind, as opposed to a message with a fault."""
    return any(words in rejected.reason for words in ("has no field named", "is missing", "item is not a JSON object"))


def _texts(records: list[bytes]) -> Iterator[str]:
    return (each.text for each in map(decode, records) if isinstance(each, Message) and each.text.strip())
