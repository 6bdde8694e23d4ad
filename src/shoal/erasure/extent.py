"""Says which records are one person's, in hashes. It must spare their names' other holders. No I/O."""

import math
from collections import defaultdict
from collections.abc import Iterable, Set

from msgspec.structs import replace

from shoal.casework.speakers import WhoSpoke, message_count
from shoal.identity.clocks import AGREE_S
from shoal.identity.holders import Identity
from shoal.identity.names import SAME_EVENT_S, former_holder
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, fold, stable_hash
from shoal.windows.erasures import FAR, Erasure, Stretch


def extent_of(
    who: Identity,
    holders: WhoSpoke,
    also: Set[str],
    number: int,
    now: float,
    older: Set[str] = frozenset(),
    disputed: Set[str] = frozenset(),
    earlier: Set[Identity] = frozenset(),
) -> Erasure:
    """It reaches past `now` if they have a later record. It lists no sightings.

    `also` are more words to mask. Results know them by the `older` names too, and others by the `disputed` ones.
    The `earlier` people are they too, from before an alias lapsed.
    """
    parts = {who, *earlier}
    names = set(older).union(*map(holders.names_of, parts))
    said = [each for part in parts for each in holders.said_by(part)]
    aliases = [each for part in parts for each in holders.givings_to(part)]
    own = {name for name in names - disputed if set(holders.of(name)) <= parts}
    held = {name: [_finite(*each[:2]) for each in holders.spells(name) if each.who in parts] for name in names}
    copies, by_time = _copies_of(set(aliases), own, holders), sorted(holders.aliases, key=lambda each: each.ts)
    last_named = {name: each.ts for each in by_time for name in (each.user, each.same_as)}
    times = [max(each.ts, each.saved_at) for each in said] + [each.ts for each in copies]
    times += [each.ts for each in holders.aliases if each.user in names]
    shown = {holders.shown(who), *([former_holder(who.name, who.until)] if who.until < math.inf else [])} - {who.name}
    words = set(map(fold, names | also | {each.nick for each in said if each.nick}))
    of_shared = [*(each for each in aliases if each.user not in own), *copies]
    erasure = Erasure(
        number=number,
        until=max(now, math.nextafter(max(times, default=0), math.inf)),
        messages=message_count(said),
        own=frozenset(map(stable_hash, own)),
        left={stable_hash(name): last_named[name] + SAME_EVENT_S for name in own if _has_left(parts, name, holders)},
        gaps={stable_hash(name): gaps for name in own if (gaps := _gaps(held[name]))},
        shared={stable_hash(name): held[name] for name in names - own},
        aliases=frozenset((stable_hash(each.user), each.ts, stable_hash(each.same_as)) for each in of_shared),
        founder=stable_hash(who.name),
        tenures=[_finite(who.since, who.until), *held[who.name]],
        shown=frozenset(map(stable_hash, shown)),
        words=frozenset(map(stable_hash, words)),
        lengths=frozenset(map(len, words)),
        folded_names=frozenset(stable_hash(fold(name)) for name in names if fold(name) != name),
        sightings={},
    )
    theirs = {each.hashed for each in said}  # by whole seconds, since only a second's first copy may have been read
    others = {each.hashed for each in holders.said} - theirs
    return replace(
        erasure,
        also=frozenset(each for each in theirs if False in erasure.held_in(*each[:2])),
        but=frozenset(each for each in others if True in erasure.held_in(*each[:2])),
    )


def of_nobody(number: int, now: float) -> Erasure:
    """No name has both a capital and a space at its end."""
    return replace(
        extent_of(Identity("Nobody "), WhoSpoke([], [], Lifetime(0), 0), set(), number, now), found_nobody=True
    )


def joined(first: Erasure, more: Erasure, until: float) -> Erasure:
    """The first, with the further names and times at which the other knew the same person `until` then."""
    new, shared, gaps = set(more.names).difference(first.names), dict(first.shared), dict(first.gaps)
    for name in set(more.names) - new:
        held = more.shared.get(name) or _without(
            [(-FAR, more.left.get(name, FAR))] * (name in more.own), more.gaps.get(name, ())
        )
        held = _without(held, [(until, FAR)])
        if name in shared:
            shared[name] = [*shared[name], *held]
        elif name in gaps:
            gaps[name] = _without(gaps[name], held)
    as_founder = [(math.nextafter(since, math.inf), until, True) for since, until in more.tenures]
    members = more.members | {more.founder: [*more.members.get(more.founder, ()), *as_founder]}
    return replace(
        first,
        own=first.own | (more.own & new),
        shared=shared | {name: more.shared[name] for name in new & more.shared.keys()},
        left=first.left | {name: more.left[name] for name in new & more.left.keys()},
        gaps=gaps | {name: more.gaps[name] for name in new & more.gaps.keys()},
        aliases=first.aliases | more.aliases,
        members=first.members | {label: [*runs, *first.members.get(label, ())] for label, runs in members.items()},
        shown=first.shown | more.shown,
        words=first.words | more.words,
        lengths=first.lengths | more.lengths,
        folded_names=first.folded_names | more.folded_names,
        unlisted=first.unlisted | (more.unlisted - more.still_listed),
        also=first.also | more.also,
        but=first.but | more.but,
    )


def _without(stretches: list[Stretch], holes: Iterable[Stretch]) -> list[Stretch]:
    for since, until in holes:
        parts = (part for start, end in stretches for part in ((start, min(end, since)), (max(start, until), end)))
        stretches = [(start, end) for start, end in parts if start < end]
    return stretches


def _copies_of(theirs: Set[Alias], own: Set[str], holders: WhoSpoke) -> set[Alias]:
    """The mistimed copies of these, with the freeings that are their other halves. Left alone, they would apply."""
    alike = defaultdict[tuple[str, str], list[Alias]](list)
    for each in holders.aliases:
        alike[each.user, each.same_as].append(each)

    def original(copy: Alias) -> Alias | None:
        return min(alike[copy.user, copy.same_as], key=lambda each: abs(each.ts - copy.ts), default=None)

    copies = {each for each in holders.mistimed if each.user in own or original(each) in theirs}
    return copies | (holders.mistimed & {Alias(each.same_as, each.ts, each.same_as) for each in copies})


def _gaps(held: list[Stretch]) -> list[Stretch]:
    """When somebody whose records are yet to come may have had a name. Relays may repeat the end of a spell."""
    ends = (end + AGREE_S for _, end in held)
    return [(end, start) for end, (start, _) in zip((-FAR, *ends), held, strict=False) if end < start]


def _has_left(parts: Set[Identity], name: str, holders: WhoSpoke) -> bool:
    """Whether the name is now free for somebody else, whose records may yet come."""
    since, _, last = holders.spells(name)[-1]
    return last not in parts and -math.inf < since == last.since


def _finite(start: float, end: float) -> Stretch:
    return max(start, -FAR), min(end, FAR)
