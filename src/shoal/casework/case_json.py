"""A case file as JSON. A flood's is far larger than the case itself, which holds each distinct text once."""

import secrets
from collections.abc import Iterator

import msgspec
from msgspec.structs import asdict, replace

from shoal.casework.case import CaseFile
from shoal.casework.evidence_answer import Said

_decode_said = msgspec.json.Decoder(Said).decode


def case_in_pieces(case: CaseFile, indent: int = -1, **more: object) -> Iterator[bytes]:
    """The same as its whole JSON, after `more` fields."""

    def formatted(value: object) -> bytes:
        return msgspec.json.format(msgspec.json.encode(value), indent=indent)

    mark, new_line = secrets.token_hex(), b"\n" + b" " * 2 * indent if indent > 0 else b""
    fields = more | asdict(case) | {"messages": [mark] if case.messages else case.messages}
    start, _, end = formatted(fields).partition(formatted(mark))
    yield start
    for number, each in enumerate(case.messages or ()):
        yield (b"," + new_line if number else b"") + formatted(each).replace(b"\n", new_line)
    yield end


def case_from(json: bytes) -> CaseFile:
    fields, texts = msgspec.json.decode(json, type=dict[str, msgspec.Raw]), dict[str, str]()
    listed = msgspec.json.decode(fields["messages"], type=list[msgspec.Raw] | None)
    case = msgspec.json.decode(msgspec.json.encode(fields | {"messages": None}), type=CaseFile)
    said = (replace(each, text=texts.setdefault(each.text, each.text)) for each in map(_decode_said, listed or ()))
    case.messages = None if listed is None else list(said)
    return CaseFile(**asdict(case))
