"""Which rooms to join, and when to look for new ones."""

import time
from collections.abc import Callable, Sequence

from irctokens.line import Line, build

from shoal.runtime.terminal import note

LEAST_LIST_S = 2.0  # a server allows about one command a second
LISTED_ROOMS_A_SECOND = 100  # so that a large network is asked less often
UNANSWERED_S = 60.0
REJOIN_S = 30.0
JOIN_BYTES = 400  # a line holds 512


class JoinedRooms:
    """The named rooms or, if none is named, all that the server lists or invites the listener to."""

    def __init__(self, named: Sequence[str], fold: Callable[[str], str]) -> None:
        self._named, self._fold = named, fold
        self._joined: set[str] = set()
        self._waiting = list(named)
        self._asked_at: dict[str, float] = {}
        self._reported: set[str] = set()
        self._list_at = 0.0

    def found(self, room: str) -> None:
        if not self._named and room != "*":  # "*" stands for a private room
            self._waiting.append(room)

    def listed(self) -> None:
        rooms = len(self._joined) + len(self._waiting)
        self._list_at = time.monotonic() + max(LEAST_LIST_S, rooms / LISTED_ROOMS_A_SECOND)

    def joined(self, room: str) -> None:
        self._joined.add(self._fold(room))
        self._reported.discard(self._fold(room))

    def refused(self, room: str, reason: str) -> None:
        self._joined.discard(self._fold(room))
        if self._fold(room) not in self._reported:
            self._reported.add(self._fold(room))
            note(f"warning: {room} is not heard: {reason}")

    def next_request(self) -> Line | None:
        now, asking, length = time.monotonic(), list[str](), 0
        self._asked_at = {room: at for room, at in self._asked_at.items() if now - at < REJOIN_S}
        while self._waiting and (not asking or length + len(self._waiting[-1].encode()) < JOIN_BYTES):
            room = self._waiting.pop()
            if (folded := self._fold(room)) not in self._joined and folded not in self._asked_at:
                self._asked_at[folded] = now
                asking.append(room)
                length += len(room.encode()) + 1
        if asking:
            return build("JOIN", [",".join(asking)])
        self._waiting += self._named
        if self._named or now < self._list_at:
            return None
        self._list_at = now + UNANSWERED_S
        return build("LIST")
