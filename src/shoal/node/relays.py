"""When each live relay was last heard, so that one which stops is noticed while the others go on.

A relay may post to any node, so it is silent only if no node has heard it. Each node keeps its part in a file, so
that a relay which does not come back after its machine restarts is noticed too.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

import msgspec

from shoal.records.parse import Parsed

SILENCE_S = 120  # a small network may be quiet for a minute
LONGEST_PATIENCE_S = 3_600
PAUSES_OF_PATIENCE = 3
REMEMBERED_S = 86_400
MOST_TRACKED = 2_000
LONGEST_TRACKED_NAME = 100
SAVE_EVERY_S = 30.0


class LastHeard(msgspec.Struct, array_like=True):
    """`pauses` has the length and the end of the relay's two longest pauses in the last day, longest first."""

    at: float
    pauses: list[tuple[float, float]] = []

    @property
    def patience_s(self) -> float:
        """Longer for a relay that is often quiet. Its one longest pause may have been a failure, and is left out."""
        usual_s = self.pauses[1][0] if self.pauses[1:] else 0
        return min(max(PAUSES_OF_PATIENCE * usual_s, SILENCE_S), LONGEST_PATIENCE_S)

    def again(self, now: float) -> None:
        if (pause_s := now - self.at) > SILENCE_S / PAUSES_OF_PATIENCE:
            recent = (each for each in self.pauses if each[1] > now - REMEMBERED_S)
            self.pauses = sorted([*recent, (pause_s, now)], reverse=True)[:2]
        self.at = now


class RelayWatch:
    def __init__(self, file: Path, now: Callable[[], float]) -> None:
        self._file, self._now = file, now
        self.heard: dict[str, LastHeard] = {}
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            self.heard = msgspec.json.decode(file.read_bytes(), type=dict[str, LastHeard])

    def note(self, request: Parsed) -> None:
        """A relay is tracked once it has sent a record of the present. One that only loads old chat never is."""
        now = self._now()
        is_live = len(request.rows) and now - request.ts.max() < SILENCE_S
        for relay in filter(None, request.relay_names[:MOST_TRACKED]):
            if last := self.heard.get(relay):
                last.again(now)
            elif is_live and len(self.heard) < MOST_TRACKED and len(relay) <= LONGEST_TRACKED_NAME:
                self.heard[relay] = LastHeard(now)

    async def keep_saving(self) -> None:
        """Without a sync. A file that is lost or torn only makes this node forget its relays."""
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            if self.heard:
                self.heard = {relay: last for relay, last in self.heard.items() if last.at > self._now() - REMEMBERED_S}
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._file.write_bytes, msgspec.json.encode(self.heard))


def last_heard(of_each_node: Iterable[Mapping[str, LastHeard]]) -> dict[str, LastHeard]:
    """Each relay's newest time, with its pauses at the node that hears it most steadily."""
    joined: dict[str, LastHeard] = {}
    for relay, last in (each for node in of_each_node for each in node.items()):
        other = joined.get(relay, last)
        joined[relay] = LastHeard(max(last.at, other.at), min(last, other, key=lambda each: each.patience_s).pauses)
    return joined


def silent(heard: Mapping[str, LastHeard], now: float) -> dict[str, int]:
    """The relays that have been quiet for too long, with when each was last heard."""
    return {relay: int(last.at) for relay, last in sorted(heard.items()) if now > last.at + last.patience_s}
