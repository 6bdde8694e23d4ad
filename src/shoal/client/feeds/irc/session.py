"""One connection to a server, with no I/O: lines come in, and records and replies go out."""

import base64
import contextlib
import random
import re
import string
import sys
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import xxhash
from irctokens.hostmask import Hostmask, hostmask
from irctokens.line import Line, build

from shoal.client.feeds.irc.capabilities import RELAYED, Capabilities
from shoal.client.feeds.irc.connections import Whois, WhoisQueue
from shoal.client.feeds.irc.keyholders import Keyholders
from shoal.client.feeds.irc.linked_servers import LinkedServers
from shoal.client.feeds.irc.rooms import JoinedRooms
from shoal.client.feeds.irc.speakers import LISTENER_IDENT, Record, Speakers, is_listener
from shoal.client.feeds.irc.wire import readable
from shoal.records.times import epoch_seconds
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note

SAFE_NICK_LENGTH = 9  # RFC 1459's, which every server allows

_CASEMAPS = {
    "rfc1459": str.maketrans(string.ascii_uppercase + "[]\\^", string.ascii_lowercase + "{}|~"),
    "strict-rfc1459": str.maketrans(string.ascii_uppercase + "[]\\", string.ascii_lowercase + "{}|"),
    "ascii": str.maketrans(string.ascii_uppercase, string.ascii_lowercase),
}
_NETSPLIT = re.compile(r"\S+\.\S+ \S+\.\S+")
_RANKS = "~&@%+!"
_NICK_REFUSED = ("432", "433", "436", "437")
_ERROR = re.compile(r"[459][0-9][0-9]")
_COMMAND_REFUSED = ("263", "416", "421")  # each names the command
_SASL_REFUSED = ("902", "904", "905")
_SASL_PIECE = 400
_SERVICE = "inspircd.org/service"  # the tag on a line from a services server
_REPEATS_S = 60  # equal lines with no shared id are numbered within stretches of this length


@dataclass(frozen=True)
class Login:
    """With an `account`, the password is that account's, sent by SASL. Otherwise it is the server's.

    `operator` is the name and password for the OPER command.
    """

    nick: str
    password: str | None = None
    account: str | None = None
    operator: tuple[str, str] | None = None


class WantsTls(ConnectionError):
    """The server is to be reached on another `port`, and nothing more may be sent on this one."""

    def __init__(self, port: int) -> None:
        super().__init__(f"it asks for TLS on port {port}")
        self.port = port


class Session:
    """The caller sends `replies` and saves `records`, and empties both."""

    def __init__(
        self,
        server: str,
        login: Login,
        rooms: Sequence[str],
        shared: dict[str, float],
        remembered: Sequence[str] = (),
        holders: Keyholders | None = None,
        is_secure: bool = False,
    ) -> None:
        self._server, self._login, self._nick, self._is_secure = server, login, login.nick, is_secure
        self._capabilities = Capabilities(with_sasl=bool(login.account))
        self._negotiated = False
        self._not_operator: str | None = None
        self._supported = {"CASEMAPPING": "rfc1459", "CHANTYPES": "#&"}
        self._replayed: set[str] = set()
        self._gives_ids = False
        self._own_ids = ""  # how those that InspIRCd makes on this server begin
        self._repeats, self._repeats_at = Counter[int](), 0
        self._whois = WhoisQueue(self._unknown_sender, lambda line: self.replies.append(line))
        self.linked_servers = LinkedServers(lambda line: self.replies.append(line))
        self._room_casemaps = _CASEMAPS
        self.welcomed = False
        self.records: list[Record] = []
        self.replies = [build("CAP", ["LS", "302"])]
        self._greeting = [build("NICK", [login.nick]), build("USER", [LISTENER_IDENT, "0", "*", "Shoal listener"])]
        if login.password and not login.account:
            self._greeting.insert(0, build("PASS", [login.password]))
        if is_secure or self._greeting[0].command != "PASS":  # or it waits to see if the server asks for TLS
            self._greet()
        self.speakers = Speakers(shared, holders or Keyholders(), self.records)
        self.rooms = JoinedRooms(rooms, remembered, self._room_key, self.speakers.listeners_in)
        self._handlers: dict[str, Callable[[Line, float], object]] = {
            "PRIVMSG": self._message,
            "NOTICE": self._message,
            "JOIN": self._join,
            "PART": lambda line, ts: self._part(line.hostmask.nickname, line.params[0], ts),
            "KICK": lambda line, ts: self._part(line.params[1], line.params[0], ts),
            "QUIT": self._quit,
            "NICK": self._rename,
            "CHGHOST": self._readdress,
            "BATCH": self._batch,
            "INVITE": lambda line, _: self.rooms.invited(line.params[1]),
            "PING": lambda line, _: self.replies.append(build("PONG", line.params)),
            "CAP": self._negotiate,
            "AUTHENTICATE": self._authenticate,
            "ERROR": self._closed,
            "001": self._welcome,
            "004": self._note_program,
            "005": self._note_supported,
            "322": lambda line, _: self.rooms.in_list(line.params[1], _users(line.params[2])),
            "323": lambda *_: self.rooms.listed(),
            "353": self._names,
            "381": self._became_operator,
            "405": lambda line, _: self.rooms.over_limit(line.params[1]),
            "464": self._refused_login,
            "481": lambda line, _: self.rooms.list_refused(line.params[-1]),
            "491": self._refused_login,
            **dict.fromkeys(_COMMAND_REFUSED, self._refused_command),
            "903": lambda *_: self.replies.append(build("CAP", ["END"])),
            **dict.fromkeys(_SASL_REFUSED, self._refused_login),
            **dict.fromkeys(_NICK_REFUSED, self._another_nick),
        }

    @property
    def troubles(self) -> list[str]:
        """Why this connection does not hear all that it should."""
        operator = [f"the server refused it as an operator ({self._not_operator})"] if self._not_operator else []
        return [*operator, *self._capabilities.troubles, *self.rooms.troubles]

    @property
    def hears_all(self) -> bool:
        return self.welcomed and not self.troubles and self.rooms.is_in_all

    @property
    def tls_only_for_s(self) -> int | None:
        """How long the server wants to be reached only by TLS. Only a secure connection can say."""
        return self._capabilities.sts("duration") if self._is_secure else None

    def hear(self, line: Line) -> None:
        """Raises CommandError for a server that cannot be used, and ConnectionError when it hangs up."""
        self.take(line)
        self.catch_up()

    def take(self, line: Line) -> None:
        """As `hear`, but the line waits for the next `catch_up`."""
        self._whois.hear(line, _time_of(line.tags or {}))

    def catch_up(self, is_last: bool = False) -> None:
        """Handles the lines that no longer wait for an answer. After an error, the others are still there."""
        for line, ts in self._whois.ready(is_last):
            self.linked_servers.own_name = self._whois.own.server
            if self.linked_servers.takes(line):
                continue
            handler = self._handlers.get(line.command) or (self._error if _ERROR.fullmatch(line.command) else None)
            if handler and (line.tags or {}).get("batch") not in self._replayed:
                handler(line, ts)

    def _unknown_sender(self, line: Line) -> Whois | None:
        """The server is asked once about a connection whose ids may be only this server's, or that may be a clone."""
        tags = line.tags or {}
        if line.command not in ("PRIVMSG", "NOTICE", "NICK") or "!" not in (line.source or ""):
            return None
        speaker = self.speakers.present(self._fold(line.hostmask.nickname))
        if speaker is None or speaker.whois or tags.get("batch") in self._replayed:
            return None
        if self._has_local_id(tags) or ("account" not in tags and self.speakers.is_shared(speaker.address)):
            speaker.whois = Whois()
        return speaker.whois

    def _has_local_id(self, tags: Mapping[str, str]) -> bool:
        return bool(self._own_ids) and tags.get("msgid", "").startswith(self._own_ids)

    def _id_of(self, line: Line, room: str, text: str, ts: float) -> str:
        """A linked server or a service may give none. Each InspIRCd that the line reaches then makes up its own."""
        tags, speaker = line.tags or {}, self.speakers.present(self._fold(line.hostmask.nickname))
        is_remote = speaker and speaker.whois and speaker.whois.server not in ("", self._whois.own.server)
        if tags.get("msgid") and not ((is_remote or _SERVICE in tags) and self._has_local_id(tags)):
            return tags["msgid"]
        if self._repeats_at < (stretch := int(ts // _REPEATS_S)):
            self._repeats, self._repeats_at = Counter(), stretch
        said = xxhash.xxh3_64_intdigest(f"{stretch} {line.source} {room} {text}".encode(errors="surrogateescape"))
        self._repeats[said] += 1
        return f"{said:016x}-{self._repeats[said]}"

    @property
    def _ranks(self) -> str:
        return _RANKS + self._supported.get("PREFIX", "").partition(")")[2]

    def _greet(self) -> None:
        self.replies += self._greeting
        self._greeting = []

    def _fold(self, name: str, casemaps: Mapping[str, dict[int, int]] = _CASEMAPS) -> str:
        """As the server announces."""
        table = casemaps.get(self._supported["CASEMAPPING"])
        return name.translate(table) if table else name.casefold()

    def _room_key(self, room: str) -> str:
        """As the server tells rooms apart."""
        return self._fold(room, self._room_casemaps)

    def _who(self, mask: Hostmask) -> tuple[str, str]:
        return self._fold(mask.nickname), readable(f"{mask.username}@{mask.hostname}").lower()

    def _is_me(self, nick: str) -> bool:
        return self._fold(nick) == self._fold(self._nick)

    def _message(self, line: Line, ts: float) -> None:
        if not self.welcomed or "!" not in (line.source or ""):
            self.rooms.server_said(line.params[-1])
            return
        tags, (target, text) = line.tags or {}, line.params
        if self._is_me(line.hostmask.nickname):
            self._require_ids("msgid" in tags)
            if own := re.fullmatch(r"([0-9][0-9A-Z]{2}~)[0-9]+~[0-9]+", tags.get("msgid", "")):
                self._own_ids = own[1]
            return
        # "@#room" reaches only a room's operators, and "&" is both a rank and a kind of room.
        room = target[1:] if target[0] in self._ranks and target[1:2] == "#" else target
        if room[0] not in self._supported["CHANTYPES"]:
            return
        self._require_ids("msgid" in tags)
        if text.startswith("\x01"):
            text = text.strip("\x01").removeprefix("ACTION ")
        id_ = self._id_of(line, room, text, ts)
        ts = self.speakers.in_turn(*self._who(line.hostmask), ts)
        user = self._user(line, ts, id_)
        self.rooms.in_use(room)
        nick, room = line.hostmask.nickname, self._room_key(room)
        said: Record = {"id": id_, "ts": ts, "room": room, "user": user, "nick": nick, "text": text}
        self.records.append(said | {"via": tags[RELAYED]} if tags.get(RELAYED) else said)

    def _user(self, line: Line, ts: float, message_id: str) -> str:
        """Whoever a bridge speaks for has its address and its account, and only a nick of their own."""
        tags, (nick, address) = line.tags or {}, self._who(line.hostmask)
        if RELAYED in tags or any(separator in nick for separator in self._capabilities.offered.get(RELAYED, "")):
            return f"{nick}!{address}"
        is_untold = "account-tag" not in self._capabilities.enabled  # then it keeps the account that it last had
        speaker = self.speakers.spoke(nick, address, ts)
        speaker.account = tags.get("account") or (speaker.account if is_untold else None)
        return f"account:{speaker.account}" if speaker.account else self.speakers.key(speaker, ts, message_id)

    def _require_ids(self, shown: bool) -> None:
        self._gives_ids |= shown
        if not self._gives_ids:
            raise CommandError(
                f"{self._server} gives messages no IRCv3 msgid tag, so copies heard on two servers would count twice; "
                "on InspIRCd, load the modules cap, ircv3_ctctags and ircv3_msgid"
            )

    def _join(self, line: Line, ts: float) -> None:
        if self._is_me(line.hostmask.nickname):
            self.rooms.entered(line.params[0])
            return
        nick, address = self._who(line.hostmask)
        self.speakers.join(nick, address, room := self._room_key(line.params[0]), ts)
        if not is_listener(address):
            self.rooms.in_use(line.params[0])
        if host := line.hostmask.hostname:
            id_, tag = self._id_of(line, room, "\0JOIN", ts), f"host:{readable(host).lower()}"
            user = self._joiner(line, nick, address)
            self.records.append({"id": id_, "ts": ts, "room": room, "user": user, "kind": "join", "tags": [tag]})

    def _joiner(self, line: Line, nick: str, address: str) -> str:
        """The name that their messages' aliases would lead to, so that somebody who never speaks needs none."""
        if account := (line.tags or {}).get("account"):
            return f"account:{account}"
        return f"{nick}!{address}" if self.speakers.is_shared(address) else address

    def _names(self, line: Line, ts: float) -> None:
        for name in line.params[3].split():
            mask = hostmask(name.lstrip(self._ranks))
            if not self._is_me(mask.nickname):
                nick, address = self._who(mask)
                self.speakers.join(nick, address if mask.hostname else "", self._room_key(line.params[2]), ts)

    def _part(self, nick: str, room: str, ts: float) -> None:
        if self._is_me(nick):
            self.rooms.removed(room)
            self.speakers.lose_room(self._room_key(room), ts)
        else:
            listeners = self.speakers.listeners_in(self._room_key(room))
            self.speakers.part(self._fold(nick), self._room_key(room), ts)
            if self.speakers.listeners_in(self._room_key(room)) < listeners:
                self.rooms.listener_left(room)

    def _quit(self, line: Line, ts: float) -> None:
        split = bool(line.params and _NETSPLIT.fullmatch(line.params[0]))
        self.speakers.quit(self._fold(line.hostmask.nickname), ts, "split" if split else "quit")

    def _rename(self, line: Line, ts: float) -> None:
        if self._is_me(line.hostmask.nickname):
            self._nick = line.params[0]
        else:
            ts = self.speakers.in_turn(*self._who(line.hostmask), ts, is_rename=True)
            self.speakers.rename(self._fold(line.hostmask.nickname), self._fold(line.params[0]), ts)

    def _readdress(self, line: Line, ts: float) -> None:
        self.speakers.readdress(self._fold(line.hostmask.nickname), readable("@".join(line.params[:2])).lower(), ts)

    def _batch(self, line: Line, _: float) -> None:
        """A room's replayed history lacks accounts, so its messages would count again under other keys."""
        if line.params[1:2] == ["chathistory"]:
            self._replayed.add(line.params[0][1:])
        else:
            self._replayed.discard(line.params[0][1:])

    def _negotiate(self, line: Line, _: float) -> None:
        answers = self._capabilities.answers_to(line)
        if not self._is_secure and (port := self._capabilities.sts("port")):
            raise WantsTls(port)
        self.replies += answers
        if self._capabilities.is_listed:
            self._greet()
        if self._negotiated or self.welcomed or not self._capabilities.is_settled:
            return
        self._negotiated = True
        if "message-tags" not in self._capabilities.enabled:
            self._require_ids(False)
        if self._login.account and "sasl" not in self._capabilities.enabled:
            raise ConnectionError("it offers no SASL login")
        self.replies.append(build("AUTHENTICATE", ["PLAIN"]) if self._login.account else build("CAP", ["END"]))

    def _authenticate(self, *_: object) -> None:
        secret = base64.b64encode(f"\0{self._login.account}\0{self._login.password}".encode()).decode()
        for start in range(0, len(secret) + 1, _SASL_PIECE):
            self.replies.append(build("AUTHENTICATE", [secret[start : start + _SASL_PIECE] or "+"]))

    def _error(self, line: Line, _: float) -> None:
        if self._greeting and line.command == "451":  # it does not know CAP
            self._require_ids(False)
        if line.params[1:]:
            self.rooms.error_about(line.params[1], line.params[-1])

    def _another_nick(self, line: Line, ts: float) -> None:
        if self.welcomed:  # 437 is also for a room that is closed for a while
            self._error(line, ts)
        else:
            self._nick = f"{self._login.nick[: SAFE_NICK_LENGTH - 4]}{random.randrange(10_000):04}"
            self.replies.append(build("NICK", [self._nick]))

    def _welcome(self, line: Line, _: float) -> None:
        """No capability announces msgid, so the listener sends itself a message and looks."""
        if "message-tags" not in self._capabilities.offered:
            self._require_ids(False)
        self._nick, self.welcomed = line.params[0], True
        self.replies.append(build("PRIVMSG", [self._nick, "msgid?"]))
        if self._login.operator:
            self.replies.append(build("OPER", list(self._login.operator)))
        note(f"listening on {self._server} as {self._nick}")

    def _note_program(self, line: Line, _: float) -> None:
        """InspIRCd announces rfc1459, and yet keeps ^ and ~ apart."""
        self._whois.ask(self._nick, self._whois.own)
        if line.params[2].startswith("InspIRCd"):
            self._room_casemaps = _CASEMAPS | {"rfc1459": _CASEMAPS["strict-rfc1459"]}

    def _note_supported(self, line: Line, _: float) -> None:
        self._supported.update(token.partition("=")[::2] for token in line.params[1:-1])
        self.rooms.supported(self._supported)

    def _refused_login(self, line: Line, _: float) -> None:
        """Once it is in, only the operator's login can fail, and the public rooms are still worth hearing."""
        if not self.welcomed:
            raise ConnectionError(f"it refused the login: {line.params[-1]}")
        self._not_operator = line.params[-1]

    def _became_operator(self, *_: object) -> None:
        self._not_operator = None
        self.rooms.list_again()
        note(f"logged in to {self._server} as an operator")

    def _refused_command(self, line: Line, _: float) -> None:
        if line.params[1].upper() == "LIST":
            self.rooms.list_refused(line.params[-1])
        elif line.params[1].upper() == "CAP" and self._greeting:
            self._require_ids(False)

    def _closed(self, line: Line, _: float) -> None:
        raise ConnectionError(" ".join(line.params))


def _time_of(tags: Mapping[str, str]) -> float:
    """A line whose time cannot be read was still said, and just now."""
    with contextlib.suppress(KeyError, ValueError):
        return epoch_seconds(tags["time"])
    return round(time.time(), 3)


def _users(count: str) -> int:
    """A server may hide a room's size, and then the room is taken to be in use."""
    return int(count) if count.isdecimal() else sys.maxsize
