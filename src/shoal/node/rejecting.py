"""Which senders are losing many of their lines, as when a relay has changed its log's format."""

import contextlib
import heapq
import time
from dataclasses import dataclass

import msgspec

from shoal.records.parse import Parsed
from shoal.records.receipt import Receipt

LEAST_SHARE = 0.1  # of a sender's lines; fewer are strays
SPELL_S = 300  # a few polls of any monitor
MOST_SENDERS = 20
NAME_CHARACTERS = 100


class _NamesRelay(msgspec.Struct):
    relay: str | int


@dataclass
class _Spell:
    rejected: int = 0
    lines: int = 0
    last_at: float = 0.0


def sender_of(parsed: Parsed, lines: bytes, first_line: int, token: str) -> str:
    """The relay that the first bad line names, or else one that a good line does, or else the token."""
    relay: str | int | None = parsed.relay_names[-1]
    if parsed.rejected:
        place = parsed.rejected[0].line - first_line
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            relay = msgspec.json.decode(lines.split(b"\n", place + 1)[place], type=_NamesRelay).relay
    return f"token {token}" if relay is None else f"relay {relay}"[:NAME_CHARACTERS]


class Rejecting:
    """A sender's spell starts with a rejected line. It ends once such lines are rare, or none has come for a while.

    Lines that are refused for their time have a trouble of their own, and an erased person's are refused on purpose.
    """

    def __init__(self) -> None:
        self._spells: dict[str, _Spell] = {}

    def note(self, sender: str, malformed: int, receipt: Receipt) -> None:
        rejected, now = malformed + receipt.over_quota, time.monotonic()
        if not rejected and sender not in self._spells:
            return
        spells = self._current(now)
        spell = spells.setdefault(sender, _Spell())
        spell.rejected, spell.lines = spell.rejected + rejected, spell.lines + rejected + receipt.saved
        spell.last_at = now if rejected else spell.last_at
        if spell.rejected < LEAST_SHARE * spell.lines:
            del spells[sender]
        self._spells = dict(heapq.nlargest(MOST_SENDERS, spells.items(), key=lambda each: each[1].rejected))

    def lines_by_sender(self) -> dict[str, int]:
        return {sender: spell.rejected for sender, spell in self._current(time.monotonic()).items()}

    def _current(self, now: float) -> dict[str, _Spell]:
        return {sender: spell for sender, spell in self._spells.items() if spell.last_at > now - SPELL_S}
