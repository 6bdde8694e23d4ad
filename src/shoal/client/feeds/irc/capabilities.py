"""IRCv3 capability negotiation, at login and whenever the server adds or withdraws a capability."""

from irctokens.line import Line, build

RELAYED = "draft/relaymsg"  # also the tag of a message that a bridge sends under its speaker's name
WANTED = ("message-tags", "server-time", "account-tag", "userhost-in-names", "chghost", "batch", RELAYED)
COUNTED_BY = ("message-tags", "account-tag")  # without one, a message differs from other listeners' copies of it


class Capabilities:
    """`is_settled` once the server has listed its capabilities and answered every request for them."""

    def __init__(self, with_sasl: bool) -> None:
        self._wanted = [*WANTED, *["sasl"] * with_sasl]
        self.offered, self._unanswered, self.is_listed = dict[str, str](), 0, False  # each with its value
        self.enabled, self._denied = set[str](), set[str]()

    @property
    def is_settled(self) -> bool:
        return self.is_listed and not self._unanswered

    @property
    def troubles(self) -> list[str]:
        lost = [name for name in COUNTED_BY if name in self._denied - self.enabled]
        return [f"the server has withdrawn {' and '.join(lost)}, so copies may count twice"] if lost else []

    def sts(self, key: str) -> int | None:
        """The `port` or the `duration` of the server's demand for TLS, its strict transport security."""
        value = dict(each.partition("=")[::2] for each in self.offered.get("sts", "").split(",")).get(key, "")
        return int(value) if value.isdecimal() and (key != "port" or 0 < int(value) < 1 << 16) else None

    def answers_to(self, line: Line) -> list[Line]:
        verb, values = line.params[1].upper(), dict(each.partition("=")[::2] for each in line.params[-1].split())
        names = list(values)
        if verb == "LS":
            self.offered.update(values)
            self.is_listed = line.params[2:-1] != ["*"]
            return self._request([name for name in self._wanted if name in self.offered and self.is_listed])
        if verb == "NEW":
            self.offered.update(values)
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
