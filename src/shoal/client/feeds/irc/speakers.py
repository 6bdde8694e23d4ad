"""Who is behind each message from somebody who has no account.

Listeners have seen different things, and must still agree. So a message goes under its mask, `nick!ident@host`, which
any listener reads off the message itself. All its copies then have one name, and count once whatever else is believed.

What a listener has seen goes into aliases, which give the mask to a person. IRC shows clients no id for a connection,
so the person is the address, `ident@host`. Only a clone, a connection that shares its address, needs more. Its person
is the mask that it first spoke under. A clone that has quit may be followed by anybody under its nick, so while others
are at that address, the next one is a new person. So is one that signed on at another time than the nick's last wearer.
If the server does not tell that, so is one whose address has lost a connection while the listener was away.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Literal
from weakref import WeakSet

from shoal.client.feeds.irc.connections import Whois
from shoal.client.feeds.irc.keyholders import Keyholder, Keyholders
from shoal.identity.clocks import AGREE_S
from shoal.runtime.terminal import note

SLACK_S = 0.5  # an alias starts this early, since each server stamps a line by its own clock; more would make it late
TURN_S = 0.0001
RENEW_S = 900.0  # well within --retain, after which an alias lapses
SPLIT_S = 3600.0  # a clone that went out of sight may speak elsewhere for this long
HIDDEN_S = 300.0  # one whose coming was not shown, as in an auditorium, is taken to stay this long after each message
REMEMBER_S = 86_400.0
LISTENER_IDENT = "shoal"
_SHARED_ADDRESSES = (
    "note: some connections share an address, and results call those nick!ident@host. Out of the listener's sight only "
    "their nicks tell them apart, so one may be counted as several people, or be taken for another at that address"
)

Record = dict[str, str | float | list[str]]
Leaving = Literal["quit", "part", "split"]


def is_listener(address: str) -> bool:
    """Anybody may take this ident, so it decides only whether a silent room is worth staying in."""
    return address.lstrip("~").startswith(f"{LISTENER_IDENT}@")


@dataclass(eq=False)
class Speaker:
    """One connection. It has a `person` from its first message on, or from a rename that leaves a known mask."""

    nick: str
    address: str
    rooms: set[str] = field(default_factory=set)
    person: Keyholder | None = None
    account: str | None = None
    whois: Whois | None = None  # once the server has been asked

    @property
    def mask(self) -> str:
        return f"{self.nick}!{self.address}"


def _is_another_connection(speaker: Speaker, person: Keyholder) -> bool:
    return bool(person.signed_on and speaker.whois and speaker.whois.signed_on not in ("", person.signed_on))


class Speakers:
    """Nicks, addresses and rooms are given folded. Aliases are appended to `records`.

    `shared` has the last time at which a clone spoke from each address. It and `holders` outlast a connection.
    """

    def __init__(self, shared: dict[str, float], holders: Keyholders, records: list[Record]) -> None:
        self._shared, self._holders, self._records = shared, holders, records
        holders.lose_sight()
        self._by_nick: dict[str, Speaker] = {}
        self._at_address = defaultdict[str, set[Speaker]](set)
        self._left_at: dict[tuple[str, Leaving], float] = {}  # for each address that others stayed at, or may have
        self._have_quit, self._has_warned = WeakSet[Keyholder](), False
        self._listeners: set[Speaker] = set()
        self._hidden: dict[Speaker, float] = {}  # those in no room that is heard, by when they last spoke
        self._turns: dict[str, tuple[str, float]] = {}  # the last nick to speak at each shared address, and when
        self.window_s: int | None = None  # the cluster's, once it is known

    def present(self, nick: str) -> Speaker | None:
        return self._by_nick.get(nick)

    def is_shared(self, address: str) -> bool:
        return address in self._shared or len(self._at_address.get(address, ())) > 1

    def in_turn(self, nick: str, address: str, ts: float, is_rename: bool = False) -> float:
        """A line's time. A server that has stalled gives many lines one, but a nick can pass on only between two."""
        if not self.is_shared(address):
            return ts
        last_nick, last = self._turns.get(address, ("", -math.inf))
        if last - SLACK_S < ts <= last:
            ts = last if nick == last_nick and not is_rename else last + TURN_S
        self._turns[address] = "" if is_rename else nick, ts
        return ts

    def listeners_in(self, room: str) -> int:
        return sum(room in each.rooms for each in self._listeners)

    def join(self, nick: str, address: str, room: str, ts: float) -> None:
        """The address is empty if the server has given only the nick."""
        speaker = self._shown(nick, address, ts)
        speaker.rooms.add(room)
        self._hidden.pop(speaker, None)

    def part(self, nick: str, room: str, ts: float) -> None:
        if speaker := self._by_nick.get(nick):
            speaker.rooms.discard(room)
            if not speaker.rooms:
                self.quit(nick, ts, "part")

    def lose_room(self, room: str, ts: float) -> None:
        for nick in list(self._by_nick):
            self.part(nick, room, ts)

    def quit(self, nick: str, ts: float, how: Leaving) -> None:
        """Unless it has quit, the connection is only out of sight."""
        if how == "quit" and (speaker := self._by_nick.get(nick)):
            person = speaker.person or self._holders.get(speaker.mask)
            self._have_quit.update([person] if person and person.mask == speaker.mask else [])
        self._lose(nick, ts, how)

    def _lose(self, nick: str, ts: float, how: Leaving) -> None:
        if (speaker := self._by_nick.pop(nick, None)) is None:
            return
        self._listeners.discard(speaker)
        self._hidden.pop(speaker, None)
        (others := self._at_address[speaker.address]).discard(speaker)
        if others or speaker.address in self._shared:
            self._left_at[speaker.address, how] = ts
        if not others:
            del self._at_address[speaker.address]

    def rename(self, old: str, new: str, ts: float) -> None:
        if old == new or old not in self._by_nick:
            return
        self.quit(new, ts, "part")
        speaker = self._by_nick[new] = self._by_nick.pop(old)
        speaker.person = speaker.person or self._last_wearer(speaker, ts)  # only the old nick shows who it is
        speaker.nick = new
        if speaker.person:
            self._wear(speaker.person, speaker, ts)

    def readdress(self, nick: str, address: str, ts: float) -> None:
        if nick in self._by_nick:
            self._shown(nick, address, ts)

    def spoke(self, nick: str, address: str, ts: float) -> Speaker:
        """A message shows that its speaker is there, and at which address, though the server may have told neither."""
        while self._hidden and (first := next(iter(self._hidden.items())))[1] < ts - HIDDEN_S:
            self._lose(first[0].nick, first[1], "quit")
        if not (speaker := self._shown(nick, address, ts)).rooms:
            self._hidden.pop(speaker, None)
            self._hidden[speaker] = ts
        return speaker

    def key(self, speaker: Speaker, ts: float, message_id: str) -> str:
        """The message's `user`."""
        address = speaker.address
        has_company = len(self._at_address[address]) > 1
        person = speaker.person = speaker.person or self._person_of(speaker, has_company, ts, message_id)
        self._wear(person, speaker, ts)
        if person.key != address:
            if not self._has_warned:
                self._has_warned = True
                note(_SHARED_ADDRESSES)
            self._shared[address] = ts
            if not has_company and ts - self._last_left(address, "split") > SPLIT_S:
                # A listener that has seen no other connection here gives the mask to the address. This comes before.
                alone_since = max(self._last_left(address, "quit", "part"), ts - RENEW_S)
                self._announce(person, address, ts, alone_since - 3 * SLACK_S)
        return speaker.mask

    def forget_stale(self, now: float) -> None:
        for address in [address for address, ts in self._shared.items() if ts < now - REMEMBER_S]:
            del self._shared[address]
        self._left_at = {left: ts for left, ts in self._left_at.items() if ts > now - SPLIT_S}
        self._turns = {address: turn for address, turn in self._turns.items() if turn[1] > now - SPLIT_S}
        self._holders.forget(now - REMEMBER_S, {each.person for each in self._by_nick.values()})

    def _shown(self, nick: str, address: str, ts: float) -> Speaker:
        """A connection at a new address stays in its rooms, and has yet to be given a person."""
        before = self._by_nick.get(nick)
        if before and address in (before.address, ""):
            return before
        self.quit(nick, ts, "part")
        speaker = self._by_nick[nick] = Speaker(nick, address)
        if before and before.rooms:
            speaker.rooms, speaker.account, speaker.whois = before.rooms, before.account, before.whois
        else:
            self._hidden[speaker] = ts
        if is_listener(address):
            self._listeners.add(speaker)
        self._at_address[address].add(speaker)
        return speaker

    def _last_left(self, address: str, *ways: Leaving) -> float:
        return max(self._left_at.get((address, how), -math.inf) for how in ways)

    def _person_of(self, speaker: Speaker, has_company: bool, ts: float, message_id: str) -> Keyholder:
        """One who is alone, and not known by their mask, is whoever has the address."""
        if person := self._last_wearer(speaker, ts):
            return person
        address, mask = speaker.address, speaker.mask
        known, present = self._holders.get(mask), self._at_address[address]
        if known and known.mask == mask and self._may_have_left_unseen(known, speaker):
            return self._holders.get_or_add(f"{mask}/{message_id}")
        if not has_company:
            if address not in self._shared:
                return self._found(self._holders.get_or_add(address), address, address, ts)
            if (holder := self._holders.get(address)) and ts - self._last_left(address, "part", "split") > SPLIT_S:
                return self._found(holder, address, address, ts)
        may_be_back = known and known not in self._have_quit and self._holders.is_out_of_sight(known)
        if (
            known
            and may_be_back
            and not _is_another_connection(speaker, known)
            and all(each.mask != known.mask for each in present)
        ):
            return self._found(known, mask, address, ts)
        key = f"{mask}/{message_id}" if known else mask
        return self._holders.get_or_add(key)

    def _last_wearer(self, speaker: Speaker, ts: float) -> Keyholder | None:
        """One who comes back under their last mask is who they were, unless a clone may have taken it."""
        address, mask = speaker.address, speaker.mask
        known, present = self._holders.get(mask), self._at_address[address]
        if not known or known.mask != mask or any(each.person is known for each in present):
            return None
        if (known in self._have_quit and len(present) > 1) or self._may_have_left_unseen(known, speaker):
            return None
        return self._found(known, address if known.key == address and len(present) == 1 else mask, address, ts)

    def _may_have_left_unseen(self, person: Keyholder, speaker: Speaker) -> bool:
        """By when they signed on, or else by whether fewer are at the address than before a gap.

        Those whose address is not yet known may be at it. One who is alone there may just have connected anew.
        """
        present = len(self._at_address[speaker.address]) + len(self._at_address.get("", ()))
        are_fewer = self._holders.is_out_of_sight(person) and present <= person.company
        if _is_another_connection(speaker, person):
            return are_fewer or len(self._at_address[speaker.address]) > 1
        is_same = speaker.whois and speaker.whois.signed_on and person.signed_on
        return are_fewer and not (is_same and self._holders.has_own_sign_on(person))

    def _found(self, person: Keyholder, name: str, address: str, ts: float) -> Keyholder:
        """After a gap they are whoever `name` now stands for, and nothing says who was last alone, or since when."""
        if self._holders.is_out_of_sight(person):
            self._holders.find_again(person, name)
            self._left_at[address, "quit"] = ts
            if len(self._at_address[address]) > 1:
                self._holders.take_back(address, person, ts)
        return person

    def _wear(self, person: Keyholder, speaker: Speaker, ts: float) -> None:
        mask, person.company = speaker.mask, len(self._at_address[speaker.address]) - 1
        person.signed_on = speaker.whois.signed_on if speaker.whois else ""
        start = ts - SLACK_S if mask not in person.announced else ts
        if self.window_s and not self.is_shared(speaker.address) and mask not in person.announced:
            # If this server lags, the message gets an earlier copy's time. An alias in a closed slot would be late.
            start = min(start, max(ts - AGREE_S, (ts - AGREE_S + SLACK_S) // self.window_s * self.window_s))
        self._announce(person, mask, ts, start)
        self._holders.wear(person, mask, ts)
        self._have_quit.discard(person)

    def _announce(self, person: Keyholder, name: str, ts: float, start: float) -> None:
        """Makes `name` stand for the person. Times are rounded, so that listeners send equal aliases, which merge."""
        earlier = self._holders.get(name)
        if name == person.key or (earlier is person and ts // RENEW_S == person.announced.get(name, 0.0) // RENEW_S):
            return
        start = start // SLACK_S * SLACK_S
        if earlier and earlier is not person:
            start = max(start, earlier.seen_at + min(ts - earlier.seen_at, SLACK_S) / 2)
            if earlier.key == name:
                self._holders.change_key(earlier, f"{name}/{start:.3f}")
                # Another listener may give `name` away sooner, so a mask that is still theirs is surer.
                known_as = earlier.mask if earlier.mask in earlier.announced else name
                self._records.append({"user": earlier.key, "ts": (earlier.seen_at + start) / 2, "same_as": known_as})
        self._holders.give(name, person, ts)
        self._records.append({"user": name, "ts": start, "same_as": person.key})
