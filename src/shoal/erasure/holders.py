"""Who held each name when, by the rules that results follow. An erasure must spare a name's other holders. No I/O."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence, Set
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.identity.aliases import SAME_EVENT_S, Aliases, Holder, Spoken
from shoal.identity.clocks import AGREE_S
from shoal.identity.names import former_holder, founding_name, held_until
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, stable_hash
from shoal.windows.erasures import FAR, Erasure, Sighting, Stretch, is_stand_in


class Utterance(NamedTuple):
    """What is needed of a saved sighting. `ts` is its message's time, and a copy may have been `stamped` another."""

    name: str
    ts: float
    nick: str
    id: str
    stamped: float | None = None

    @property
    def saved_at(self) -> float:
        return self.ts if self.stamped is None else self.stamped

    @property
    def hashed(self) -> Sighting:
        return stable_hash(self.name), int(self.saved_at), stable_hash(self.id)


class Identity(NamedTuple):
    """The person who began under `name`, between two freeings of it."""

    name: str
    since: float
    until: float


class NameHolders:
    """It needs every alias of the names that it is asked about, and of the names that those lead to.

    The `mistimed` ones are wrong clocks' copies of those, and have no effect.
    """

    def __init__(
        self,
        aliases: Sequence[Alias],
        said: Sequence[Utterance],
        life: Lifetime,
        since: float,
        mistimed: Set[Alias] = frozenset(),
    ) -> None:
        self._mistimed = mistimed
        spoken = Spoken.of(since, ((each.name, each.ts) for each in said))
        self._aliases, self._said, self._times, self._life = aliases, said, spoken.times, life
        self._known = known = Aliases(aliases, life, spoken)
        self._given = [alias for alias in aliases if alias.user != alias.same_as]
        self._holders = known.people(self._given, Team.solo())
        self._in_effect = set(known.of_names(dict.fromkeys((alias.user for alias in aliases), 0)))
        self._touching = defaultdict[str, list[Alias]](list)
        for alias in aliases:
            for name in {alias.user, alias.same_as}:
                self._touching[name].append(alias)

    def _identity(self, holder: Holder) -> Identity:
        return Identity(holder.name, *self._known.tenure(holder))

    def stretches(self, name: str) -> Iterator[tuple[Stretch, Identity]]:
        """Each from its start to before its end, with whose a message under the name is then."""
        history = [Alias(name, -math.inf, name), *self._known.of_names({name: 0}), Alias(name, math.inf, name)]
        for alias, following in pairwise(history):
            lent_until = alias.ts if alias.same_as == name else min(self._life.end_of(alias.ts), following.ts)
            if alias.ts < lent_until:
                yield (alias.ts, lent_until), self._identity(self._holders[alias])
            if lent_until < following.ts:
                yield (lent_until, following.ts), self._identity(Holder(name, math.nextafter(lent_until, math.inf)))

    def at(self, name: str, ts: float) -> Identity:
        return next(who for (start, end), who in self.stretches(name) if start <= ts < end)

    def called(self, label: str, end: float) -> Identity:
        """Whom a result that ends then calls so, if it knew the same aliases."""
        name = founding_name(label)
        if (ts := held_until(label)) is not None:
            who = self._identity(Holder(name, ts))
            is_repeat = ts - who.since < min(SAME_EVENT_S, who.until - ts)  # it knew another relay's copy of a freeing
            return self._identity(Holder(name, who.since)) if is_repeat else who
        retaken = self._known.in_force(name, math.nextafter(end, -math.inf))
        is_back = retaken and self._holders[retaken].name == name
        return self._identity(self._holders[retaken] if retaken and is_back else Holder(name, end))

    def speakers(self, name: str, start: float, end: float) -> set[Identity]:
        """Those who have a message under the name, from `start` to before `end`."""
        times = self._times.get(name, [])
        spans = ((max(first, start), min(last, end), who) for (first, last), who in self.stretches(name))
        return {who for first, last, who in spans if bisect_left(times, first) < bisect_left(times, last)}

    def lent_throughout(self, name: str, start: float, end: float) -> Identity | None:
        """The person whom aliases gave the name to for all of that time, if there is one."""
        holders = {who for (first, last), who in self.stretches(name) if first < end and start < last}
        return who if len(holders) == 1 and (who := holders.pop()).name != name else None

    def of(self, name: str) -> dict[Identity, float]:
        """Everyone whom a message or an alias shows to have held the name, each with one such time.

        Somebody who has been erased counts only once they have spoken again.
        """
        found, times = dict[Identity, float](), self._times.get(name, [])
        for (start, end), who in self.stretches(name):
            if (place := bisect_left(times, start)) < len(times) and times[place] < end:
                found[who] = times[place]
        for alias in self._touching.get(name, ()):
            if alias in self._in_effect and alias.user != alias.same_as and not is_stand_in(alias.same_as):
                ts = alias.ts if name == alias.user else math.nextafter(alias.ts, 0)  # it may be freed just then
                found.setdefault(self._identity(self._holders[alias]), ts)
        return found

    def showing(self, nick: str) -> list[tuple[Identity, float]]:
        """Who showed a folded nick, and when."""
        return [(self.at(each.name, each.ts), each.ts) for each in self._said if each.nick == nick]

    def names_of(self, who: Identity) -> set[str]:
        return {who.name, *(alias.user for alias in self._aliases_of(who))}

    def _aliases_of(self, who: Identity) -> list[Alias]:
        return [alias for alias in self._given if self._identity(self._holders[alias]) == who]

    def _copies_of(self, theirs: Iterable[Alias], own: Set[str]) -> set[Alias]:
        """The mistimed copies of these, with the freeings that are their other halves. Left alone, they would apply."""

        def original(copy: Alias) -> Alias | None:
            same = (
                each for each in self._touching[copy.user] if (each.user, each.same_as) == (copy.user, copy.same_as)
            )
            return min(same, key=lambda each: abs(each.ts - copy.ts), default=None)

        originals = set(theirs)
        copies = {each for each in self._mistimed if each.user in own or original(each) in originals}
        return copies | (self._mistimed & {Alias(each.same_as, each.ts, each.same_as) for each in copies})

    def said_by(self, who: Identity) -> list[Utterance]:
        held = {name: self._held(name, who) for name in self.names_of(who)}
        return [each for each in self._said if any(start <= each.ts < end for start, end in held.get(each.name, ()))]

    def first_uses(self, who: Identity) -> dict[str, float]:
        """When they first took each name by an alias, or showed each nick."""
        uses = [(each.ts, each.user) for each in self._aliases_of(who)]
        uses += [(each.ts, each.nick) for each in self.said_by(who) if each.nick]
        return {word: ts for ts, word in sorted(uses, reverse=True)}

    def _held(self, name: str, who: Identity) -> list[Stretch]:
        return [_finite(stretch) for stretch, holder in self.stretches(name) if holder == who]

    def shown(self, who: Identity) -> str:
        """What a result would call them now."""
        retakings = self._known.people(self._known.retakings(end := self._last_ts()), Team.solo())
        return self._known.shown(Holder(who.name, who.until), retakings, end)

    def _last_ts(self) -> float:
        return max((alias.ts for alias in self._aliases), default=0.0) + 1

    def erasure_of(
        self,
        who: Identity,
        also: Set[str],
        number: int,
        now: float,
        older: Set[str] = frozenset(),
        disputed: Set[str] = frozenset(),
    ) -> Erasure:
        """It reaches past `now` if they have a later record. It lists no sightings.

        `also` are more words to mask. Results know them by the `older` names too, and others by the `disputed` ones.
        """
        names, said, aliases = self.names_of(who) | older, self.said_by(who), self._aliases_of(who)
        own = {name for name in names - disputed if set(self.of(name)) <= {who}}
        copies = self._copies_of(aliases, own)
        times = [max(each.ts, each.saved_at) for each in said] + [each.ts for each in copies]
        times += [each.ts for each in self._aliases if each.user in names]
        shown = {self.shown(who), *([former_holder(who.name, who.until)] if who.until < math.inf else [])} - {who.name}
        words = names | also | {each.nick for each in said if each.nick}
        of_shared = [*(each for each in aliases if each.user not in own), *copies]
        erasure = Erasure(
            number=number,
            until=max(now, math.nextafter(max(times, default=0), math.inf)),
            messages=len({each.id for each in said}),
            own=frozenset(map(stable_hash, own)),
            left={stable_hash(name): ts for name in own if (ts := self._left(name, who))},
            gaps={stable_hash(name): gaps for name in own if (gaps := self._gaps(name, who))},
            shared={stable_hash(name): self._held(name, who) for name in names - own},
            aliases=frozenset((stable_hash(each.user), each.ts, stable_hash(each.same_as)) for each in of_shared),
            founder=stable_hash(who.name),
            tenures=[_finite((who.since, who.until)), *self._held(who.name, who)],
            shown=frozenset(map(stable_hash, shown)),
            words=frozenset(map(stable_hash, words)),
            lengths=frozenset(map(len, words)),
            sightings={},
        )
        theirs = {each.hashed for each in said}  # by whole seconds, since only a second's first copy may have been read
        others = {each.hashed for each in self._said} - theirs
        return replace(
            erasure,
            also=frozenset(each for each in theirs if False in erasure.held_in(*each[:2])),
            but=frozenset(each for each in others if True in erasure.held_in(*each[:2])),
        )

    def _gaps(self, name: str, who: Identity) -> list[Stretch]:
        """When somebody whose records are yet to come may have had the name. Relays may repeat the end of a spell."""
        held = self._held(name, who)
        ends = (end + AGREE_S for _, end in held)
        return [(end, start) for end, (start, _) in zip((-FAR, *ends), held, strict=False) if end < start]

    def _left(self, name: str, who: Identity) -> float | None:
        """When the name was free for somebody else, whose records may yet come. Relays may repeat a freeing."""
        *_, ((since, _), last) = self.stretches(name)
        if last == who or since != last.since or since == -math.inf:
            return None
        return max(each.ts for each in self._touching[name]) + SAME_EVENT_S


def _finite(stretch: Stretch) -> Stretch:
    return max(stretch[0], -FAR), min(stretch[1], FAR)
