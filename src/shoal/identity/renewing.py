"""Works out which aliases must be saved again, so that people who keep speaking stay who they are. No I/O.

A person is known by the chain of aliases from the name that they speak under to the one that they began under, and by
the freeing of that first name. Each of these is renewed once its record is a quarter of an alias's life old.

A renewal is dated while the alias still holds. If that time has passed, it is a late record like any other, so queries
read it at once and the ranges since then are reissued.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from shoal.identity.events import NameLink
from shoal.identity.holders import NameHolders
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias
from shoal.records.renewals import Renewal, renewals_in

RENEWED_AFTER = 1 / 4  # of an alias's life


class Speech(NamedTuple):
    """The times of a name's first and last line since its aliases were last looked at."""

    first: float
    last: float


class Renewals(NamedTuple):
    """What to `save` now, each with its record's date.

    `next_look` has for each name the time before which its lines need no look, unless it gets an alias.
    """

    save: dict[Renewal, float]
    next_look: dict[str, float]


class Speakers:
    """Says which names are due for a look at their aliases.

    A line is remembered until a look a quarter of a life after it. All that it needs has been renewed by then.
    """

    def __init__(self) -> None:
        self._spoke, self._next_look = dict[str, Speech](), dict[str, float]()

    def note_lines(self, spoke: Mapping[str, Speech]) -> None:
        for name, new in spoke.items():
            old = self._spoke.get(name, new)
            self._spoke[name] = Speech(min(old.first, new.first), max(old.last, new.last))

    def note_aliases(self, aliases: Iterable[Alias]) -> None:
        for each in aliases:
            self._next_look.pop(each.user, None)

    def due(self, now: float) -> dict[str, Speech]:
        return {name: speech for name, speech in self._spoke.items() if self._next_look.get(name, now) <= now}

    def looked_at(self, next_look: Mapping[str, float], now: float, life: Lifetime) -> None:
        for name, ts in next_look.items():
            last = self._spoke[name].last
            self._spoke[name], self._next_look[name] = Speech(last, last), ts
            if now >= last + RENEWED_AFTER * life.seconds:
                del self._spoke[name], self._next_look[name]


def renewals_for(
    spoke: Mapping[str, Speech], holders: NameHolders, reports: Iterable[Alias], life: Lifetime, now: float
) -> Renewals:
    """The `holders` have been made from the `reports`."""
    saved_at = defaultdict[tuple[str, float], float](float)
    for report in reports:
        for each in renewals_in(report):
            saved_at[each.user, each.ts] = max(saved_at[each.user, each.ts], report.ts)
    wait_s, found = RENEWED_AFTER * life.seconds, Renewals({}, {})
    for name, speech in spoke.items():
        found.next_look[name] = now + wait_s
        needed = dict(_needed(name, speech, holders, life, life.oldest_at(now)))
        date = min([now, *(lapses_at - 1 for lapses_at in needed.values())])
        for renewal, lapses_at in needed.items():
            expires_at = life.end_of(max(renewal.ts, saved_at[renewal.user, renewal.ts]))
            if (left_s := min(lapses_at, expires_at) - life.end_of(now) + wait_s) <= 0:
                found.save[renewal] = min(date, found.save.get(renewal, date))
            else:
                found.next_look[name] = min(found.next_look[name], now + left_s)
    return found


def _needed(
    name: str, speech: Speech, holders: NameHolders, life: Lifetime, oldest: float
) -> Iterator[tuple[Renewal, float]]:
    """Each comes with the time at which it would lapse although its record is kept.

    An alias that the lines keep only until before `oldest` is over. A renewal would just bring its names back.
    """
    if speech.last < oldest:
        return
    links = holders.links(name)
    if links and (last := links[-1][0]).frees and any(each.until > life.end_of(last.ts) for each, _ in links):
        yield _freeing(name, last.ts), math.inf  # it came after a renewal, which must not outlast it
    link, who = next((each for each in reversed(links) if each[0].ts <= speech.last), (None, None))
    if link and who and not link.frees and (until := _kept_until(link, speech, life)) > oldest:
        first, *rest = (Renewal(*each) for each in _chain(link._replace(until=until), holders, life, oldest))
        yield first, link.lapses_at(life)
        yield from ((each, math.inf) for each in rest)
        if who.until < math.inf:
            yield _freeing(who.name, who.until), math.inf


def _kept_until(link: NameLink, speech: Speech, life: Lifetime) -> float:
    """Minus infinity if it applies to neither line. The first line may be what makes it last until the other."""
    until, applies = link.lapses_at(life), False
    for ts in speech:
        if link.ts <= ts < until:
            until, applies = max(until, life.end_of(ts)), True
    return until if applies else -math.inf


def _freeing(name: str, ts: float) -> Renewal:
    return Renewal(name, ts, name, ts, ts)


def _chain(link: NameLink, holders: NameHolders, life: Lifetime, oldest: float) -> list[NameLink]:
    """The givings from this one back to the person's first name, each `until` its name's next alias.

    No alias from before `oldest` can still arrive, so the first giving that old goes straight to the first name.
    """
    chain, following = dict[NameLink, None](), link
    while following not in chain:
        chain[following] = None
        following = holders.in_force(following.same_as, following.at) or following
    last, links = next(reversed(chain)), list[NameLink]()
    is_loop = holders.in_force(last.same_as, last.at) is not None
    for each in chain:
        later = (other.ts for other, _ in holders.links(each.user) if other.ts > each.ts)
        until = min(each.lapses_at(life), math.nextafter(next(later, math.inf), math.inf))
        if each.ts < oldest and each.user != last.same_as and not is_loop:
            return [*links, each._replace(same_as=last.same_as, at=last.at, until=until)]
        links.append(each._replace(until=until))
    return links
