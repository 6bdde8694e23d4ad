"""Speaks once for a whole file that has no readable line, or no text, in place of once for each line."""

import time
from collections.abc import Iterator

from shoal.records.parse import parse
from shoal.records.readers.chunk import BadFile, Chunk, NoMessages
from shoal.records.readers.jsonlines import sample
from shoal.records.readers.remarks import Remarks
from shoal.records.receipt import RejectedLine
from shoal.records.record import Message, decode

NAMED_SINGLY = 3  # so few bad lines are reported as in any other file
HOPELESS = 100_000  # bad lines before the first good one; a pipe may never end
SUSPECT, SUSPECT_S = 100, 2.0  # so many of them, from a pipe that has gone on for this long, earn a warning


def diagnosed(source: str, chunks: Iterator[Chunk], is_pipe: bool, remarks: Remarks) -> Iterator[Chunk]:
    """The same chunks. From the first message with a text on, they cost nothing."""
    bad, held, readable, blank = list[RejectedLine](), list[Chunk](), False, False
    warn_at = time.monotonic() + SUSPECT_S if is_pipe else None
    for chunk in chunks:
        if _has_text(parse(sample(chunk.body)).records) or _has_text((parsed := parse(chunk.body)).records):
            yield from (*held, chunk)
            yield from chunks
            return
        readable |= bool(parsed.records)
        blank = blank or any(isinstance(decode(record), Message) for record in parsed.records)
        if not readable:
            rejected = [
                RejectedLine(chunk.file_line(each.line), each.reason) for each in parsed.rejected
            ] + chunk.rejected
            bad += rejected
            chunk = Chunk(source, b"", [], rejected)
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
    if blank:
        remarks.without_text.append(source)


def is_no_message(rejected: RejectedLine) -> bool:
    """Whether the row is of some other kind, as opposed to a message with a fault."""
    return any(words in rejected.reason for words in ("has no field named", "is missing", "item is not a JSON object"))


def _has_text(records: list[bytes]) -> bool:
    return any(isinstance(record, Message) and record.text.strip() for record in map(decode, records))
