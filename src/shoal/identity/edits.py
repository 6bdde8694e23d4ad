"""Rule 2: tells an edit from a copy that a relay has cut short or restyled.

The texts under one person, id and room are taken longest first. A sighting may be a copy of a longer text unless:

- its relay reported that text too, over 2 s apart by its own clock; or
- the two are over 2 s apart, and no measured error of their relays' clocks accounts for that.

A text is a message of its own if a right relay's sighting of it is a copy of nothing, or if only wrong ones saw it and
one of theirs is. What is left in doubt counts once.
"""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from operator import itemgetter
from typing import NamedTuple

from shoal.identity import older, texts
from shoal.identity.clocks import AGREE_S, KnownClocks, WrongClock
from shoal.records.marks import NO_RELAY

MOST_COMPARED = 64  # of a longer text's sightings, so that one that is said again and again stays cheap


class Sighting(NamedTuple):
    """It `is_partial` if other relays may have reported the same, as with an old record.

    It `is_unmeasured` if its clock may be wrong though the table does not say so yet. Such a one proves no edit.
    """

    ts: float
    mark: int
    is_partial: bool
    is_unmeasured: bool


class Sorted(NamedTuple):
    """For each sighting of each text: its message, numbered by a text's place, and whether it has that one whole.

    The texts at the places that `had_choice` may have been made from several messages.
    """

    homes: list[list[int]]
    is_whole: list[list[bool]]
    had_choice: list[int]


class _Message:
    def __init__(self) -> None:
        self.sightings, self.by_relay = list[Sighting](), defaultdict[int, list[float]](list)

    def add(self, sightings: Sequence[Sighting]) -> None:
        for each in sightings:
            insort(self.sightings, each)
            insort(self.by_relay[each.mark], each.ts)

    def nearest(self, ts: float) -> Sighting:
        after = bisect_left(self.sightings, (ts,))
        return min(self.sightings[max(after - 1, 0) : after + 1], key=lambda each: abs(each.ts - ts))

    def near(self, ts: float) -> list[Sighting]:
        first = max(bisect_left(self.sightings, (ts,)) - MOST_COMPARED // 2, 0)
        return self.sightings[first : first + MOST_COMPARED]


_Distance = Callable[[Sighting, _Message], float]
"""How badly a sighting fits as a copy of a message. It is infinite if it cannot be one."""


class Altered:
    """Texts under one person, id and room, of which some may have been made from others. Each has its sightings."""

    def __init__(self, kin: texts.Kin, sightings: Sequence[list[Sighting]]) -> None:
        self._sightings, (wordings, self._cuts, restyled) = sightings, kin
        self._origins = defaultdict[int, set[int]](set)
        for altered, origin in self._cuts | restyled:
            self._origins[altered].add(origin)

        def precedence(place: int) -> tuple[object, ...]:
            """Of two styles, the one that more relays have is the likelier original."""
            origins, seen = self._origins.get(place, ()), wordings[place].seen
            is_cut = any(words[each] == words[place] and (place, each) not in restyled for each in origins)
            relays = len({each.mark for each in sightings[place]})
            return -words[place], is_cut, -relays * (not is_cut), -len(seen), seen

        words = [len(each.words) for each in wordings]
        self._order = {place: rank for rank, place in enumerate(sorted(range(len(wordings)), key=precedence))}

    def by_relays_alone(self) -> Sorted:
        """For measuring, which must not go by the clocks that it measures."""
        return self._sorted(_by_relays_alone, lambda _: True)

    def by_clocks(self, known: KnownClocks) -> Sorted:
        return self._sorted(
            partial(_by_clocks, known=known), lambda each: not (each.is_unmeasured or _clocks(each, known))
        )

    def _sorted(self, distance: _Distance, is_right: Callable[[Sighting], bool]) -> Sorted:
        messages, homes, had_choice = dict[int, _Message](), dict[int, list[int]](), list[int]()
        for place in self._order:
            own = self._sightings[place]
            origins = {home for origin in self._origins.get(place, ()) for home in homes.get(origin, ())}
            ordered = {home: messages[home] for home in sorted(origins, key=self._order.__getitem__)}
            homes[place] = _homes(own, place, ordered, distance, is_right)
            had_choice += [place] * (len(origins) > 1 and place not in homes[place])
            for home in set(homes[place]):
                some = [each for each, its in zip(own, homes[place], strict=True) if its == home]
                messages.setdefault(home, _Message()).add(some)
        cut = {(altered, home) for altered, origin in self._cuts for home in homes[origin]}
        found = Sorted([homes[place] for place in range(len(homes))], [], had_choice)
        for place, its in enumerate(found.homes):
            whole = place if place in its else next((home for home in its if (place, home) not in cut), None)
            found.is_whole.append([home == whole for home in its])  # of one message at most, so a row counts once
        return found


def _homes(
    own: list[Sighting],
    place: int,
    origins: dict[int, _Message],
    distance: _Distance,
    is_right: Callable[[Sighting], bool],
) -> list[int]:
    """The message of each of a text's sightings, which is the text's own `place` if it is a copy of none.

    A wrong clock's error is known only roughly. So such a sighting that fits nothing follows the right ones, if any.
    """
    homes, of_right = list[int](), place
    for each in own if origins else ():
        fits = ((distance(each, message), home) for home, message in origins.items())
        least, home = min(fits, key=itemgetter(0))
        if is_right(each):
            if least == math.inf:
                break
            of_right = home
        homes.append(home if least < math.inf else -1)
    if len(homes) < len(own):
        return [place] * len(own)
    is_apart = (of_right == place or _by_own_relay(each, origins[of_right]) == math.inf for each in own)
    return [home if home >= 0 else place if apart else of_right for home, apart in zip(homes, is_apart, strict=True)]


def _by_own_relay(sighting: Sighting, message: _Message) -> float | None:
    """None if the relay did not report the other text."""
    if sighting.mark == NO_RELAY or not (times := message.by_relay.get(sighting.mark)):
        return None
    after = bisect_left(times, sighting.ts)
    gap = min(abs(ts - sighting.ts) for ts in times[max(after - 1, 0) : after + 1])
    return gap if gap <= AGREE_S else math.inf


def _by_relays_alone(sighting: Sighting, message: _Message) -> float:
    if (own := _by_own_relay(sighting, message)) is not None:
        return own
    gap = abs(message.nearest(sighting.ts).ts - sighting.ts)
    is_unnamed = sighting.mark == NO_RELAY or message.by_relay.keys() == {NO_RELAY}
    return math.inf if is_unnamed and gap > AGREE_S else gap


def _by_clocks(sighting: Sighting, message: _Message, known: KnownClocks) -> float:
    """A wrong clock's time may agree with another by chance, so a fit by its error is the better one."""
    ours = _clocks(sighting, known)
    if (own := _by_own_relay(sighting, message)) is not None:
        return own if all(each.is_steady for each in ours) else math.inf  # a backlog is stamped all at once
    nearest = message.nearest(sighting.ts)
    if abs(sighting.ts - nearest.ts) <= AGREE_S and not (ours or _clocks(nearest, known)):
        return abs(sighting.ts - nearest.ts)
    others = [(each, _clocks(each, known)) for each in message.near(sighting.ts)]
    if right := [each for each in others if not each[1]]:
        others = list({int(2 * each[0].ts): each for each in right}.values())  # one stands for those beside it
    best = math.inf
    for other, theirs in others:
        gap = sighting.ts - other.ts
        if abs(gap) <= AGREE_S:
            best = min(best, abs(gap) + AGREE_S * bool(ours or theirs))
        if (ours or theirs) and (older.may_be_altered(ours, theirs) or not (sighting.is_partial or other.is_partial)):
            best = min(best, _by_errors(gap, ours, theirs))
    return best


def _clocks(sighting: Sighting, known: KnownClocks) -> list[WrongClock]:
    if sighting.mark == NO_RELAY:
        return older.suspects(sighting.ts, known) if sighting.is_partial else []
    return known.at_all(sighting.mark, sighting.ts)


_RIGHT = WrongClock("", 0, 0)


def _by_errors(gap: float, ours: list[WrongClock], theirs: list[WrongClock]) -> float:
    """Either clock may also have been right just then."""
    pairs = ((one, other) for one in (*ours, _RIGHT) for other in (*theirs, _RIGHT) if one is not other or one.relay)
    return min(
        (
            abs(gap - one.middle + other.middle)
            for one, other in pairs
            if one.likely[0] - other.likely[1] - AGREE_S <= gap <= one.likely[1] - other.likely[0] + AGREE_S
            and abs(gap) > AGREE_S
        ),
        default=math.inf,
    )
