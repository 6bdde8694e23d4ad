"""Finds out up to when the other servers of a network have passed their lines on. No I/O.

A link keeps lines in order. So once a server has answered a question, all that was said on it before has arrived.
"""

import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from irctokens.line import Line, build

ROUND_EVERY_S = 2.0  # and half a second for each server beyond four
LIST_AGAIN_S = 2.0  # while an answer is awaited, since its server may have split off
PATIENCE_S = 30.0
_TOKEN = "shoal-links"
_LISTED, _END_OF_LIST, _TIME, _NO_SUCH_SERVER, _TRY_AGAIN, _NO_PRIVILEGE = "364", "365", "391", "402", "263", "481"


class Round(NamedTuple):
    """By the wall clock. All that was said anywhere before it `began` had reached this server when it `ended`."""

    began: float
    ended: float


class LinkedServers:
    """Each round lists the servers, and asks them for the TIME one by one, as a network may hide who answers.

    A server that has never answered is given up after a while, since some services do not know the command.
    """

    def __init__(self, send: Callable[[Line], None]) -> None:
        self._send = send
        self.own_name = ""
        self.began = -math.inf  # when the last round did
        self._rounds = deque[Round](maxlen=64)
        self._servers, self._has_answered, self._given_up = list[str](), set[str](), set[str]()
        self._may_list, self._listed_at = True, 0.0
        self._listing: list[str] | None = None  # until the PONG that follows a list
        self._is_list_known = False  # whether that list has ended, or has been put off
        self._unasked: list[str] | None = None  # in this round, once it has its list
        self._awaited, self._asked_at = "", 0.0

    def passed_on(self, by: float = math.inf) -> float:
        """The time before which all that was said is known to have arrived, as that was known `by` some time."""
        return max((each.began for each in self._rounds if each.ended <= by), default=0.0)

    def ask(self, is_urgent: bool) -> None:
        """Begins a round if one is due or `is_urgent`, or looks after the one that is open. Call it often."""
        now = time.time()
        if self._awaited and now - self._asked_at > PATIENCE_S:
            if self._awaited in self._has_answered:  # it may have split off and returned
                self._ask_time(self._awaited)
            else:
                self._given_up.add(self._awaited)
                self._ask_next()
        if self._listing is not None:
            return
        if self._awaited:
            if abs(now - self._listed_at) > LIST_AGAIN_S:
                self._list()
        elif is_urgent or abs(now - self.began) > max(ROUND_EVERY_S, len(self._servers) / 2):
            self.began, self._unasked = now, None
            self._list()

    def takes(self, line: Line) -> bool:
        """Whether the line is an answer to one of its questions."""
        code, subject = line.command, "".join(line.params[1:2])
        if code == _LISTED and self._listing is not None:
            self._listing.append(subject)
        elif code == _END_OF_LIST and self._listing is not None:
            self._servers, self._is_list_known = [each for each in self._listing if each != self.own_name], True
        elif code == "PONG" and _TOKEN in line.params:
            self._listed()
        elif code == _TIME or (code == _NO_SUCH_SERVER and subject == self._awaited):
            self._answered(subject)
        elif code == _TRY_AGAIN and subject.upper() == "LINKS":
            self._is_list_known = True
        elif code == _TRY_AGAIN and subject.upper() == "TIME":
            self._awaited = ""  # the next round begins anew
        else:
            return code == _NO_PRIVILEGE and (bool(self._awaited) or (self._listing is not None and self._may_list))
        return True

    def _list(self) -> None:
        self._listing, self._is_list_known, self._listed_at = [], False, time.time()
        if self._may_list:
            self._send(build("LINKS", []))
        self._send(build("PING", [_TOKEN]))

    def _listed(self) -> None:
        self._listing, self._may_list = None, self._is_list_known
        if self._unasked is None:
            self._unasked = [each for each in self._servers if each not in self._given_up]
            if self._unasked:
                self._ask_next()
            else:
                self._rounds.append(Round(self.began, self.began))
        elif self._awaited and self._awaited not in self._servers:
            self._ask_next()

    def _answered(self, server: str) -> None:
        if not self._awaited:  # so one that was given up is only slow
            self._given_up.clear()
        elif server in self._servers and server != self._awaited:
            self._given_up.discard(server)
            self._has_answered.add(server)
        else:
            self._has_answered.add(self._awaited)
            self._ask_next()

    def _ask_next(self) -> None:
        if self._unasked:
            self._ask_time(self._unasked.pop())
        else:
            self._awaited = ""
            self._rounds.append(Round(self.began, time.time()))

    def _ask_time(self, server: str) -> None:
        self._awaited, self._asked_at = server, time.time()
        self._send(build("TIME", [server]))
