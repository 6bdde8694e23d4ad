"""What only WHOIS shows of a connection: its server, and when it signed on. No I/O."""

import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from irctokens.line import Line, build

PATIENCE_S = 2.0  # a line waits no longer than this for an answer
MOST_OPEN, FORGET_S = 4, 60.0  # so a server that is slow to answer is never flooded
_ANSWERS = ("312", "317", "318", "401", "402")


@dataclass
class Whois:
    """Either is empty if the server has not told it."""

    server: str = ""
    signed_on: str = ""


class WhoisQueue:
    """Holds lines, in their order, until the server has answered about the first one's sender.

    The first question is about the listener itself, and a server that does not answer that is asked no more.
    `unknown` gives the Whois to fill in for a line, if it needs one.
    """

    def __init__(self, unknown: Callable[[Line], Whois | None], send: Callable[[Line], None]) -> None:
        self._unknown, self._send, self.own = unknown, send, Whois()
        self._held = deque[tuple[Line, float, float]]()  # with its time, and when it stops waiting
        self._open: dict[str, tuple[Whois, float]] = {}  # by nick, with when it was asked
        self._awaited = ""  # the nick that the first line waits to hear about

    def ask(self, nick: str, whois: Whois) -> None:
        """With the nick twice, the question goes to its own server, which alone knows when it signed on."""
        self._open[nick.lower()] = whois, time.monotonic()
        self._send(build("WHOIS", [nick, nick]))

    def hear(self, line: Line, ts: float) -> None:
        if line.command not in _ANSWERS or (nick := line.params[1].lower()) not in self._open:
            self._held.append((line, ts, time.monotonic() + PATIENCE_S))
            return
        whois, _ = self._open[nick]
        if line.command == "312":
            # A network that hides its servers tells the true name only in an answer about oneself.
            is_hidden = whois is not self.own and line.params[2] == line.source != self.own.server
            whois.server = "" if is_hidden else line.params[2]
        elif line.command == "317":
            whois.signed_on = line.params[3] if line.params[3].isdecimal() else ""
        else:
            del self._open[nick]
            if nick == self._awaited:
                self._awaited = ""
                if self._present_nick().lower() != nick:  # the answer was about its next wearer
                    whois.server = whois.signed_on = ""
                    self._ask_for_first(whois)

    def ready(self, is_last: bool = False) -> Iterator[tuple[Line, float]]:
        """The lines that need not wait, which is all of them if the connection has ended."""
        now = time.monotonic()
        self._open = {nick: each for nick, each in self._open.items() if now - each[1] < FORGET_S}
        while self._held:
            line, ts, deadline = self._held[0]
            if not is_last and now < deadline:
                may_ask = self.own.server and not self._awaited and len(self._open) < MOST_OPEN
                if may_ask and (whois := self._unknown(line)):
                    self._ask_for_first(whois)
                if self._awaited:
                    return
            self._awaited = ""
            self._held.popleft()
            yield line, ts

    def _ask_for_first(self, whois: Whois) -> None:
        if nick := self._present_nick():
            self.ask(nick, whois)
            self._awaited = nick.lower()

    def _present_nick(self) -> str:
        """That of the first line's sender, after all the lines that have come. It is empty if the sender has quit."""
        nick = self._held[0][0].hostmask.nickname
        for line, _, _ in self._held:
            if line.command in ("NICK", "QUIT") and (line.source or "").startswith(f"{nick}!"):
                nick = "".join(line.params[:1]) if line.command == "NICK" else ""
        return nick
