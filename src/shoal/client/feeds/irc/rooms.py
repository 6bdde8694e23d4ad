"""Which rooms to join and to leave, when to look for new ones, and what keeps the listener out of them."""

import math
import time
from collections.abc import Callable, Iterable, Mapping, Sequence

from irctokens.line import Line, build

from shoal.runtime.terminal import note

LEAST_LIST_S = 2.0  # a server allows about one command a second
LISTED_ROOMS_A_SECOND = 100  # so that a large network is asked less often
UNANSWERED_S = 60.0
REJOIN_S = 30.0
DESERTED_S = 30.0  # people who drop out of a small room often come straight back
FULL_S = 600.0  # for this long after the server's limit was reached, no place is spent on an empty room
JOIN_BYTES = 400  # a line holds 512
MOST_BEFORE_A_LIST = 8  # requests that go first once it is due


class JoinedRooms:
    """The named rooms or, if none is named, all that the server lists or invites the listener to.

    A server drops a room when its last member leaves, so a listener must leave one that holds only listeners.
    `other_listeners` counts those in a folded room. `remembered` rooms are joined without waiting for a list.
    """

    def __init__(
        self,
        named: Sequence[str],
        remembered: Iterable[str],
        fold: Callable[[str], str],
        other_listeners: Callable[[str], int],
    ) -> None:
        self._named, self._fold, self._other_listeners = named, fold, other_listeners
        self._waiting = dict.fromkeys(named or remembered)  # the newest is asked for first
        self._retries: dict[str, None] = {}  # these have refused it, and take turns behind all that are waiting
        self._owed = set(self._waiting)  # it has been in these, and asks until it is back, since no list may show them
        self._asked_at: dict[str, float] = {}
        self._refusals: dict[str, str] = {}
        self._leave_at: dict[str, float] = {}  # each deserted room
        self._left: dict[str, tuple[float, int]] = {}  # when, and how many listeners stayed behind
        self._permanent: set[str] = set()  # the server keeps these while they are empty
        self._shut_out: set[str] = set()  # by the server's limit on rooms
        self._full_at = -math.inf
        self._list_at = self._list_asked_at = 0.0
        self.listed_at = 0.0  # by the wall clock, when it asked for the last list that it has had whole
        self._listing: set[str] | None = None  # what the list that is under way has shown
        self._put_off = 0  # requests that have gone before the list that is due
        self._shown: set[str] = set()  # by the last list, and its own rooms that any earlier one has shown
        self._expected: set[str] = set()  # those that it was in when it asked, of which a true list has some
        self._list_notice = ""
        self._is_list_in_doubt = False  # those in a room that it has left may be listeners, or people who came since
        self._list_trouble: str | None = None
        self._most_rooms: dict[str, int] = {}  # that each command may name
        self.joined: dict[str, str] = {}  # each folded name, and the server's spelling

    @property
    def troubles(self) -> list[str]:
        """Any network has locked rooms, so one that refuses is a trouble only if it was asked for by name."""
        wrong = [self._list_trouble] if self._list_trouble else []
        if self._shut_out:
            wrong.append("the server lets it join no more rooms")
        elif refused := [room for room in self._named if self._fold(room) in self._refusals]:
            wrong.append(f"it is kept out of {', '.join(refused)}")
        elif self._refusals and not self.joined:
            wrong.append("every room refuses it")
        return wrong

    @property
    def is_in_all(self) -> bool:
        """Whether it is in every room that it knows to be in use, and has had the chance to know."""
        wanted = {*map(self._fold, (*self._waiting, *self._retries, *self._owed)), *self._asked_at, *self._refusals}
        return (bool(self._named) or self.listed_at > 0) and wanted <= self.joined.keys()

    def worth_remembering(self) -> list[str]:
        """With those that it has yet to ask for, so that a short connection forgets none."""
        return sorted({*self.joined.values(), *self._waiting, *self._owed})

    def supported(self, tokens: Mapping[str, str]) -> None:
        """A server ignores the rooms past its limit without a word. InspIRCd applies MAXTARGETS to PART."""
        pairs = (each.partition(":")[::2] for each in tokens.get("TARGMAX", "").upper().split(","))
        limits = {"PART": tokens.get("MAXTARGETS", ""), **dict(pairs)}
        self._most_rooms = {command: int(most) for command, most in limits.items() if most.isdecimal()}

    def found(self, room: str) -> None:
        if not self._named:
            (self._retries if self._fold(room) in self._refusals else self._waiting)[room] = None

    def invited(self, room: str) -> None:
        """An invitation may undo a refusal, so it is taken up at once."""
        self._asked_at.pop(self._fold(room), None)
        if not self._named:
            self._waiting[room] = None

    def in_list(self, room: str, users: int) -> None:
        if room == "*" or self._named:  # "*" stands for a private room
            return
        folded, now = self._fold(room), time.monotonic()
        if self._listing is not None:
            self._listing.add(folded)
        if folded in self.joined:
            if users > 1 + self._other_listeners(folded):
                self.in_use(room)
            else:
                self._leave_at.setdefault(folded, math.inf if folded in self._permanent else now + DESERTED_S)
        elif users == 0:
            self._permanent.add(folded)
            if now - self._full_at > FULL_S:
                self.found(room)
        elif users > self._left.get(folded, (0.0, 0))[1]:
            self.found(room)
        else:
            self._is_list_in_doubt = True

    def server_said(self, text: str) -> None:
        """A server that withholds its list may send an empty one, and explain only in a notice."""
        if self._listing is not None:
            self._list_notice = text

    def listed(self) -> None:
        if self._listing is None:
            return
        if not self._listing:
            self.list_refused(self._list_notice)
            return
        before, self._shown = self._shown, self._listing | (self._shown & self.joined.keys())
        if (expected := self._expected & self.joined.keys()) and expected.isdisjoint(self._listing):
            made_up = self._listing - before  # InspIRCd 4 invents other names for each list that it withholds
            self._waiting = dict.fromkeys(room for room in self._waiting if self._fold(room) not in made_up)
            self.list_refused("its list seems made up")
            return
        self._shut_out &= self._listing
        self._permanent &= self._listing
        wanted = self._listing | set(map(self._fold, self._owed))
        self._refusals = {room: reason for room, reason in self._refusals.items() if room in wanted}
        self._left = {room: left for room, left in self._left.items() if room in self._listing}
        if not self._is_list_in_doubt:
            self.listed_at = self._list_asked_at
        self._end_list(None)

    def list_refused(self, reason: str) -> None:
        self._end_list(f"the server lists no room, so it finds no new ones{f' ({reason})' if reason else ''}")

    def list_again(self) -> None:
        if self._listing is None:
            self._list_at = 0.0

    def list_early(self) -> None:
        """Unless the server has just withheld its list."""
        if not self._list_trouble:
            self.list_again()

    def entered(self, room: str) -> None:
        self.joined[folded := self._fold(room)] = room
        self._refusals.pop(folded, None)
        self._owed.discard(room)
        self._shut_out.discard(folded)

    def in_use(self, room: str) -> None:
        self._leave_at.pop(self._fold(room), None)

    def listener_left(self, room: str) -> None:
        """Listeners leave together. If each waited its own time, they would keep finding the room in each other."""
        if (folded := self._fold(room)) in self._leave_at and folded not in self._permanent:
            self._leave_at[folded] = 0.0

    def removed(self, room: str) -> None:
        if (folded := self._fold(room)) in self.joined:  # or else it has left by itself
            self._owed.add(self.joined[folded])
            self._asked_at[folded] = time.monotonic()
            self.refused(room, "the listener was removed from it")

    def error_about(self, name: str, reason: str) -> None:
        """Servers have many numerics for a refusal. Any error about a room that has been asked for is one."""
        if (folded := self._fold(name)) in self._asked_at and folded not in self.joined:
            self.refused(name, reason)

    def refused(self, room: str, reason: str) -> None:
        self.joined.pop(folded := self._fold(room), None)
        self._leave_at.pop(folded, None)
        self._shut_out.discard(folded)
        if folded not in self._refusals:
            note(f"warning: {room} is not heard: {reason}")
        self._refusals[folded] = reason

    def over_limit(self, room: str) -> None:
        """Deserted rooms make way at once, and this one is asked for again when it is next listed."""
        self._full_at = time.monotonic()
        self._shut_out.add(self._fold(room))
        self._owed.discard(room)

    def next_request(self) -> Line | None:
        now = time.monotonic()
        self._asked_at = {room: at for room, at in self._asked_at.items() if now - at < REJOIN_S}
        self._left = {room: left for room, left in self._left.items() if now - left[0] < REJOIN_S}
        self._owed = {room for room in self._owed if self._fold(room) not in self.joined}
        self._retries |= dict.fromkeys(room for room in self._owed if self._fold(room) not in self._asked_at)
        is_list_due = not self._named and now >= self._list_at
        if self._put_off < MOST_BEFORE_A_LIST and (request := self._part(now) or self._join(now)):
            self._put_off += is_list_due
            return request
        self._waiting |= dict.fromkeys(self._named)
        self._put_off = 0
        if not is_list_due:
            return None
        if self._listing is not None:
            self._list_trouble = "the server does not answer LIST, so it finds no new rooms"
        self._list_at, self._listing, self._list_notice = now + UNANSWERED_S, set(), ""
        self._list_asked_at, self._is_list_in_doubt = time.time(), False
        self._expected = self._shown & self.joined.keys()
        return build("LIST")

    def _end_list(self, trouble: str | None) -> None:
        rooms = len(self.joined) + len(self._waiting | self._retries)
        self._list_at = time.monotonic() + max(LEAST_LIST_S, rooms / LISTED_ROOMS_A_SECOND)
        self._listing, self._list_trouble = None, trouble

    def _part(self, now: float) -> Line | None:
        due = [self.joined[room] for room, at in self._leave_at.items() if self._shut_out or at <= now]
        if not (leaving := _one_line_of(reversed(due), lambda _: True, self._most_rooms.get("PART"))[0]):
            return None
        for folded in map(self._fold, leaving):
            del self.joined[folded], self._leave_at[folded]
            self._left[folded] = now, self._other_listeners(folded)
        for folded in (*map(self._fold, leaving), *self._shut_out):
            self._asked_at.pop(folded, None)
        return build("PART", [",".join(leaving)])

    def _join(self, now: float) -> Line | None:
        def is_to_ask(room: str) -> bool:
            if (folded := self._fold(room)) in self.joined or folded in self._asked_at:
                return False
            self._asked_at[folded] = now
            return True

        for queue, rooms in (self._waiting, reversed(self._waiting)), (self._retries, iter(self._retries)):
            asking, passed = _one_line_of(rooms, is_to_ask, self._most_rooms.get("JOIN"))
            for room in passed:
                del queue[room]
            if asking:
                return build("JOIN", [",".join(asking)])
        return None


def _one_line_of(
    rooms: Iterable[str], is_wanted: Callable[[str], bool], most: int | None
) -> tuple[list[str], list[str]]:
    """The first wanted rooms that fill a line, and all that it has gone through."""
    taken, passed, length = list[str](), list[str](), 0
    for room in rooms:
        size = len(room.encode(errors="surrogateescape")) + 1
        if taken and (length + size > JOIN_BYTES or len(taken) == most):
            break
        passed.append(room)
        if is_wanted(room):
            taken.append(room)
            length += size
    return taken, passed
