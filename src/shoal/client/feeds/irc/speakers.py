"""A key for each speaker who has no account, which outlasts renames and means the same person to every listener.

IRC shows clients no id for a connection. So the key is the address, `ident@host`, which any listener can read off the
message itself. Only clones, connections that share an address, need more. A clone's key is the mask,
`nick!ident@host`, that it first spoke under. A listener that came later knows it by a later mask, so each mask that it
wears is sent as an alias of its key.
"""

from collections import Counter
from dataclasses import dataclass, field

SLACK_S = 2.0  # an alias starts this early, since each server stamps a line by its own clock
RENEW_S = 3600.0  # well within --retain, after which an alias lapses
SPLIT_S = 3600.0  # a clone that left in a netsplit may speak on the other side for this long
REMEMBER_S = 86_400.0
LISTENER_IDENT = "shoal"

Record = dict[str, str | float]


def is_listener(address: str) -> bool:
    """Anybody may take this ident, so it decides only whether a silent room is worth staying in."""
    return address.lstrip("~").startswith(f"{LISTENER_IDENT}@")


@dataclass(eq=False)
class Speaker:
    """One connection. `since` is when it was first seen under this nick."""

    nick: str
    address: str
    since: float
    rooms: set[str] = field(default_factory=set)
    key: str | None = None
    spoke_at: float = 0.0
    announced: dict[str, float] = field(default_factory=dict)

    @property
    def mask(self) -> str:
        return f"{self.nick}!{self.address}"


class Speakers:
    """Nicks, addresses and rooms are given folded. Aliases are appended to `records`.

    `shared` has the last time at which each address had clones, and outlasts a connection to the server.
    """

    def __init__(self, shared: dict[str, float], records: list[Record]) -> None:
        self._shared, self._records = shared, records
        self._by_nick: dict[str, Speaker] = {}
        self._at_address = Counter[str]()
        self._holders: dict[str, Speaker] = {}  # who each key, or alias of a key, stands for
        self._split_at: dict[str, float] = {}
        self._listeners: set[Speaker] = set()

    def listeners_in(self, room: str) -> int:
        return sum(room in each.rooms for each in self._listeners)

    def join(self, nick: str, address: str, room: str, ts: float) -> None:
        speaker = self._by_nick.get(nick)
        if speaker is None or speaker.address != address:
            self.quit(nick, ts, for_good=False)
            speaker = self._by_nick[nick] = Speaker(nick, address, ts)
            if is_listener(address):
                self._listeners.add(speaker)
            self._at_address[address] += 1
            if self._at_address[address] > 1:
                self._shared[address] = ts
        speaker.rooms.add(room)

    def part(self, nick: str, room: str, ts: float) -> None:
        if speaker := self._by_nick.get(nick):
            speaker.rooms.discard(room)
            if not speaker.rooms:
                self.quit(nick, ts, for_good=False)

    def lose_room(self, room: str, ts: float) -> None:
        for nick in list(self._by_nick):
            self.part(nick, room, ts)

    def quit(self, nick: str, ts: float, for_good: bool) -> None:
        """Unless it is `for_good`, the connection is only out of sight, and its mask still stands for it."""
        if (speaker := self._by_nick.get(nick)) is None:
            return
        if speaker.address in self._shared:
            if speaker.key:
                self._announce(speaker, speaker.mask, ts)
            if not for_good:
                self._split_at[speaker.address] = ts
                if self._holders.get(speaker.mask) is speaker:
                    del self._holders[speaker.mask]
        del self._by_nick[nick]
        self._listeners.discard(speaker)
        self._at_address[speaker.address] -= 1
        if not self._at_address[speaker.address]:
            del self._at_address[speaker.address]

    def rename(self, old: str, new: str, ts: float) -> None:
        if old == new or old not in self._by_nick:
            return
        self.quit(new, ts, for_good=False)
        speaker = self._by_nick[new] = self._by_nick.pop(old)
        speaker.nick, speaker.since = new, ts
        if speaker.key and speaker.address in self._shared:
            self._announce(speaker, speaker.mask, ts)

    def readdress(self, nick: str, address: str, ts: float) -> None:
        for room in list(self._by_nick[nick].rooms) if nick in self._by_nick else []:
            self.join(nick, address, room, ts)

    def key(self, nick: str, address: str, ts: float, message_id: str) -> str:
        speaker = self._by_nick.get(nick)
        if speaker is None or speaker.address != address:  # it speaks from outside the room
            return f"{nick}!{address}" if address in self._shared else address
        if address not in self._shared:
            speaker.key = speaker.key or address
        else:
            if speaker.key is None:
                speaker.key = f"{speaker.mask}/{message_id}" if speaker.mask in self._holders else speaker.mask
                self._holders[speaker.key] = speaker
            alone = self._at_address[address] == 1 and ts - self._split_at.get(address, 0.0) > SPLIT_S
            for name in [speaker.mask, *speaker.announced, *[address] * alone]:
                self._announce(speaker, name, ts)
        speaker.spoke_at = ts
        return speaker.key

    def forget_stale(self, now: float) -> None:
        self._shared.update((address, now) for address in self._at_address if address in self._shared)
        for times in (self._shared, self._split_at):
            for address in [address for address, ts in times.items() if ts < now - REMEMBER_S]:
                del times[address]
        self._holders = {
            name: speaker
            for name, speaker in self._holders.items()
            if speaker.spoke_at > now - REMEMBER_S or self._by_nick.get(speaker.nick) is speaker
        }

    def _announce(self, speaker: Speaker, name: str, ts: float) -> None:
        """Makes `name`, which another listener may use as this speaker's key, stand for the same person."""
        assert speaker.key
        earlier = self._holders.get(name)
        if name == speaker.key or (earlier is speaker and ts - speaker.announced.get(name, 0.0) < RENEW_S):
            return
        start = ts - SLACK_S
        if earlier is None and name == speaker.mask:
            start = max(speaker.since, ts - RENEW_S) - SLACK_S
        elif earlier and earlier is not speaker:
            start = max(start, (earlier.spoke_at + ts) / 2)
            earlier.announced.pop(name, None)
            if earlier.key == name and self._by_nick.get(earlier.nick) is earlier:
                earlier.key = f"{name}/{start:.3f}"
                self._records.append({"user": earlier.key, "ts": start - SLACK_S, "same_as": name})
        self._holders[name], speaker.announced[name] = speaker, ts
        self._records.append({"user": name, "ts": start, "same_as": speaker.key})
