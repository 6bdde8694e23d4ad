"""JSON Lines to canonical records. A bad line is rejected alone, with a reason that its sender can act on."""

import re
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs, dealing, lines
from shoal.records.folding import LONGEST_NAME, IdForm, exact, fold, starts_piece
from shoal.records.marks import marks_for
from shoal.records.receipt import LONGEST_LINE_BYTES, RejectedLine
from shoal.records.record import ALIAS_PREFIX, MESSAGE_PREFIXES
from shoal.records.times import LATEST_S, epoch_seconds

LONGEST_TEXT = 1 << 17
LEAST_AGE_S = 2.0  # a later `created` is taken for the record's own time

LINE_TOO_LONG = f"the line is longer than {LONGEST_LINE_BYTES:,} bytes"
HALF_A_PAIR = r"a string holds half of a surrogate pair (\ud800 to \udfff), which is not a character"
NOT_UTF8 = "the line is not valid UTF-8; save or send it as UTF-8"

# As in native/row.h. A record is `size` bytes of the blob from `start`, and `relay` is a place in `relay_names`.
ROW = np.dtype(
    [("name_hash", "u8"), ("id_hash", "u8"), ("ts", "f8"), *((n, "i8") for n in ("line", "start", "size", "relay"))]
)


@dataclass(frozen=True)
class Parsed:
    """A row for each accepted line, and the rejected ones. The first relay's name is None, for lines that give none.

    The `stripped` lines had facts, which cannot be saved while an upgrade is unfinished.
    """

    blob: bytes
    rows: NDArray[np.void]
    relay_names: list[str | None]
    rejected: list[RejectedLine]
    stripped: NDArray[np.int64] = field(default_factory=lambda: np.empty(0, np.int64))
    _spans: dict[int, NDArray[np.int64]] = field(default_factory=dict, init=False)

    @property
    def ts(self) -> NDArray[np.float64]:
        return self.rows["ts"]

    @property
    def name_hash(self) -> NDArray[np.uint64]:
        return self.rows["name_hash"]

    @property
    def is_message(self) -> NDArray[np.bool_]:
        return self._are_like(MESSAGE_PREFIXES[0])

    @property
    def is_alias(self) -> NDArray[np.bool_]:
        """A row that is neither is a join or a part."""
        return self._are_like(ALIAS_PREFIX)

    def _are_like(self, prefix: bytes) -> NDArray[np.bool_]:
        return np.asarray(np.frombuffer(self.blob, np.uint8)[1:][self.rows["start"]] == prefix[1])

    def spans(self, seconds: int) -> NDArray[np.int64]:
        """The number of the slot, or other span of so many seconds, that each row is in."""
        if seconds not in self._spans:
            self._spans[seconds] = self.ts.astype(np.int64) // seconds
        return self._spans[seconds]

    def only(self, wanted: NDArray[np.bool_] | NDArray[np.intp]) -> "Parsed":
        return replace(self, rows=self.rows[wanted])

    def deal(
        self, lanes: NDArray[np.int64], slots: NDArray[np.int64]
    ) -> tuple[list[tuple[tuple[int, int], bytes]], list[tuple[int, int, str]]]:
        """Given each row's lane and slot: a blob for each such pair, and each distinct lane, slot and relay.

        Each message says who reported it.
        """
        return dealing.deal(self.blob, self.rows, self.relay_names, lanes, slots, marks_for(self.relay_names))

    # The rest make a Python object for each row, so they are for samples and rejections.

    @property
    def records(self) -> list[bytes]:
        return [self.blob[start : start + size] for start, size in self.rows[["start", "size"]].tolist()]

    def as_saved(self) -> list[bytes]:
        """Each row's record, with who reported it."""
        together = np.zeros(len(self.rows), np.int64)
        return [record for _, blob in self.deal(together, together)[0] for record in blobs.split(blob)]

    @property
    def relays(self) -> list[str | None]:
        return [self.relay_names[place] for place in self.rows["relay"].tolist()]

    @property
    def lines(self) -> list[int]:
        return list(self.rows["line"].tolist())


_NAME_RULE = f"a string of 1 to {LONGEST_NAME:,} characters, or an integer"
_LABEL_RULE = f"a string of at most {LONGEST_NAME:,} characters, or an integer"
_MUST_BE = {
    "user": _NAME_RULE,
    "same_as": _NAME_RULE,
    "id": _NAME_RULE,
    "room": _LABEL_RULE,
    "relay": _LABEL_RULE,
    "nick": _LABEL_RULE,
    "text": f"a string of at most {LONGEST_TEXT:,} characters",
    "ts": "epoch seconds, epoch milliseconds or an ISO 8601 string",
}
_REASONS = {
    "length": LINE_TOO_LONG,
    "encoding": NOT_UTF8,
    "depth": "the JSON is nested too deeply",
    "must": '"{field}" must be {rule}',
    "digits": f'"{{field}}" has more than {LONGEST_NAME:,} digits',
    "missing": '"{field}" is missing; a message needs id, ts, room, user and text, and an alias ts, user and same_as',
    "roomless": '"room" is missing; a join or a part needs ts, room, user and kind',
    "upgrading": "a join or a part cannot be saved until the upgrade is finished, with `shoal upgrade --finish`",
    "padded": '"{field}" starts or ends with a space',
    "both": 'the line has both "same_as" and "text"; send the alias and the message as two records',
    "neither": '"{field}" must be {rule}; if this is a message, its "text" is missing',
}
_RULES = LONGEST_LINE_BYTES, LONGEST_NAME, LONGEST_TEXT, LATEST_S, LEAST_AGE_S, epoch_seconds, fold, starts_piece, exact
_SURROGATE = re.compile(rb"\\u[dD][89a-fA-F]")
_check_syntax = msgspec.json.Decoder(msgspec.defstruct("_Line", [(name, Any, None) for name in _MUST_BE])).decode


def parse(body: bytes, first_line: int = 1, *, refuses_padding: bool = False, ids: IdForm = IdForm.SPELT) -> Parsed:
    """Blank lines are skipped, but numbered. It trims the spaces around every string but the text and the time.

    A file's reader `refuses_padding` to find the lines that it must trim itself.
    """
    blob, rows, relay_names, problems, stripped = lines.parse(body, first_line, _RULES, refuses_padding, ids)
    rejected = [RejectedLine(number, _reason(problem, detail)) for number, problem, detail in problems]
    return Parsed(blob, np.frombuffer(rows, ROW), relay_names, rejected, np.frombuffer(stripped, np.int64))


def _reason(problem: str, detail: Any) -> str:
    """The detail is a malformed line, what was said of a time, or else a field's name."""
    if problem == "syntax":
        return _malformed(detail)
    return str(detail) if problem == "time" else _REASONS[problem].format(field=detail, rule=_MUST_BE.get(detail))


def _malformed(line: bytes) -> str:
    """A JSON library has the words for what is wrong, and where."""
    if not line.lstrip().startswith(b"{"):
        return "the line is not a JSON object; write one {...} record on each line"
    try:
        _check_syntax(line)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        detail = str(error)
    else:
        return "the line is not valid JSON"
    if "surrogate" in detail or ("truncated" in detail and line.rstrip().endswith(b'"}') and _SURROGATE.search(line)):
        return HALF_A_PAIR
    if "trailing characters" in detail:
        return "the line goes on after its record; end each record with a line feed and nothing else"
    return f"the line is not valid JSON: {detail.removeprefix('JSON is malformed: ').lower()}"
