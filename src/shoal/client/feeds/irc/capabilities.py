"""IRCv3 capability negotiation, at login and whenever the server adds or withdraws a capability."""

from irctokens.line import Line, build

WANTED = ("message-tags", "server-time", "account-tag", "userhost-in-names", "chghost", "batch")
COUNTED_BY = ("message-tags", "account-tag")  # without one, a message differs from other listeners' copies of it


class Capabilities:
    """`is_settled` once the server has listed its capabilities and answered every request for them."""

    def __init__(self, with_sasl: bool) -> None:
        self._wanted = [*WANTED, *["sasl"] * with_sasl]
        self.offered, self._unanswered, self._is_listed = set[str](), 0, False
        self.enabled, self._denied = set[str](), set[str]()

    @property
    def is_settled(self) -> bool:
        return self._is_listed and not self._unanswered

    @property
    def troubles(self) -> list[str]:
        lost = [name for name in COUNTED_BY if name in self._denied - self.enabled]
        return [f"the server has withdrawn {' and '.join(lost)}, so copies may count twice"] if lost else []

    def answers_to(self, line: Line) -> list[Line]:
        verb, names = line.params[1].upper(), [each.partition("=")[0] for each in line.params[-1].split()]
        if verb == "LS":
            self.offered.update(names)
            self._is_listed = line.params[2:-1] != ["*"]
            return self._request([name for name in self._wanted if name in self.offered and self._is_listed])
        if verb == "NEW":
            self.offered.update(names)
            return self._request([name for name in self._wanted if name in names and name not in self.enabled])
        if verb in ("DEL", "NAK"):
            self._denied.update(names)
        if verb == "DEL":
            self.enabled.difference_update(names)
        elif verb in ("ACK", "NAK"):
            self._unanswered = max(self._unanswered - 1, 0)
            if verb == "ACK":
                self.enabled.update(names)
            elif names[1:]:  # a request is refused whole, even for one capability in it
                return [request for name in names for request in self._request([name])]
        return []

    def _request(self, names: list[str]) -> list[Line]:
        self._unanswered += bool(names)
        return [build("CAP", ["REQ", " ".join(names)])] if names else []
