"""Recognises groups from one result to the next, so that each keeps its id."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache, partial, reduce
from itertools import accumulate, chain, pairwise
from operator import and_
from types import MappingProxyType
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.records.keywords import keyword_hash
from shoal.refresh.archive.continuity import NO_NOTE, Continuity, NameNote
from shoal.refresh.result import Track, is_long

MOST_APPEARANCES = 32
MOST_NAMES, MOST_DORMANT = 50_000, 2_000  # in what a version passes on, while there are no group records
FEW_VERSIONS = 8
LEAST_CREW = 5  # fewer would not be reported by themselves


class Appearance(NamedTuple):
    """The newest version that had the group, of the range that ends at `end`. It is 0 for a query."""

    end: int
    version: int


class Known(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Bit i of a member's number says that they were in `appearances[i]`. Those are in no order.

    Several are kept because an old range may be reissued after newer ones, and is compared with the range before it.
    One that `is_part` was ruled on inside some rooms. An old entry shows that only by having no keywords.
    One that was ruled on in a query got its id from the versions up to `ids_from`. `ruled_at` is the end of the
    newest range in which it was ruled on. `keywords` are its latest. `former_keywords` are those of its earlier
    ranges, each by the end of the first range that had about those words.
    """

    id: str
    first_seen: int
    keywords: list[str] = []
    appearances: list[Appearance] = []
    members: dict[str, int] = {}
    is_part: bool | None = None
    notes: dict[str, NameNote] = {}
    ids_from: int | None = None
    ruled_at: int = 0
    former_keywords: dict[int, list[str]] = {}

    @property
    def needs_same_members(self) -> bool:
        """Whether its id, and so its verdict, must not pass to a larger group."""
        if any(each.version for each in self.appearances):
            return False
        return not self.keywords if self.is_part is None else self.is_part

    @property
    def last_seen(self) -> int:
        return max(self.appearances).end

    @property
    def ends(self) -> set[int]:
        return {each.end for each in self.appearances}

    @property
    def is_long(self) -> bool:
        """Whether these are its appearances in long results. Those are never mixed with others."""
        return any(is_long(each.version) for each in self.appearances[:1])

    def roster(self, appearance: Appearance) -> set[str]:
        bit = 1 << self.appearances.index(appearance)
        return {name for name, bits in self.members.items() if bits & bit}

    def keywords_in(self, end: int) -> list[str]:
        return self._by_range().get(end, self.keywords)

    def has_had_just(self, members: Sequence[str]) -> bool:
        shared = reduce(and_, (self.members.get(name, 0) for name in members))
        alike = Counter(self.members.values())
        return any(_count(alike, 1 << at) == len(members) for at in range(shared.bit_length()) if shared >> at & 1)

    def guests(self, end: int) -> set[str]:
        """Those who came as a whole crew beside the earlier members, since the last verdict and by this range.

        One range can report two crews with the same words as one group. A campaign that only replaces its accounts
        loses about as many as it gains.
        """
        alike, guest_bits, ever, last = Counter(self.members.values()), 0, 0, 0
        for each, bit in self._in_order():
            if each.end > end:
                break
            new, before = _count(alike, bit) - _count(alike, bit, ever), _count(alike, last)
            is_crew, have_stayed = new >= max(LEAST_CREW, before / 2), 4 * _count(alike, bit, last) >= 3 * before
            if before and each.end > self.ruled_at and is_crew and have_stayed:
                guest_bits |= bit
            ever, last = ever | bit, bit
        order = [bit for _, bit in self._in_order()]
        came_then = {bits for bits in alike if next((bit for bit in order if bits & bit), 0) & guest_bits}
        return {name for name, bits in self.members.items() if bits in came_then}

    def _in_order(self) -> list[tuple[Appearance, int]]:
        """Each appearance with its bit, oldest first."""
        return sorted((each, 1 << place) for place, each in enumerate(self.appearances))

    def as_group(self, appearance: Appearance) -> Group:
        members, keywords = sorted(self.roster(appearance)), self.keywords_in(appearance.end)
        return Group(id=self.id, members=members, keywords=keywords, rooms=[], score=0)

    def last_of(self) -> "Known":
        """With only its last members, less any guests, which is how a ruled group outlasts its versions."""
        last = max(self.appearances)
        group = replace(self.as_group(last), members=sorted(self.roster(last) - self.guests(last.end)))
        return Known(self.id, self.first_seen, ruled_at=self.ruled_at).seen(group, last, self.notes)

    def outdoes(self, earlier: "Known") -> bool:
        """Of two sets of members that were ruled on, whether this is the one to know the group by."""
        return self.last_seen >= earlier.last_seen and (earlier.needs_same_members or not self.is_part)

    def before(self, end: int) -> Appearance | None:
        return max((each for each in self.appearances if each.end < end), default=None)

    def nearest(self, end: int) -> Appearance:
        return self.before(end + 1) or min(self.appearances)

    def as_called(self, people: Continuity) -> "Known":
        """With each member under the name that a result has for that person."""
        if not (doubtful := {*people.doubtful(self.members), *self.notes}):
            return self
        members, ordered = dict(self.members), self._in_order()
        ends, before = [each.end for each, _ in ordered], [0, *accumulate(bit for _, bit in ordered)]
        for name, bits in [(name, members.pop(name)) for name in doubtful]:
            note = self.notes.get(name, NO_NOTE)
            cuts = sorted({0, len(ends), *(bisect_right(ends, turn) for turn in people.turns(name, note))})
            for first, stop in pairwise(cuts):
                if some := bits & before[stop] - before[first]:
                    now = people.name_now(name, ends[first], note)
                    members[now] = members.get(now, 0) | some
        return self if members == self.members else replace(self, members=members, notes={})

    def without_strangers(self, people: Continuity) -> "Known":
        """Without the appearances from the first that only shared names with those before it, as is known by now."""
        if (called := self.as_called(people)) is self:
            return self
        persons, names = Counter(called.members.values()), Counter(self.members.values())
        ordered, ever = self._in_order(), 0
        for count, ((_, last), (_, bit)) in enumerate(pairwise(ordered), 1):
            ever |= last
            enough = min(_count(persons, bit), _count(names, last)) / 2
            if _count(persons, bit, ever) < enough <= _count(names, bit, ever):
                return self.only(each for each, _ in ordered[:count])
        return self

    def only(self, appearances: Iterable[Appearance]) -> "Known":
        kept = list(appearances)
        places = [self.appearances.index(each) for each in kept]
        moved = {
            bits: sum((bits >> old & 1) << new for new, old in enumerate(places)) for bits in {*self.members.values()}
        }
        members = {name: moved[bits] for name, bits in self.members.items() if moved[bits]}
        notes = {name: note for name, note in self.notes.items() if name in members}
        first_seen = min([self.first_seen, *(each.end for each in kept)])
        known = Known(self.id, first_seen, self.keywords, kept, members, notes=notes, ruled_at=self.ruled_at)
        said = self._by_range()
        return known._saying({each.end: said[each.end] for each in kept})

    def _by_range(self) -> dict[int, list[str]]:
        by_end, words = dict[int, list[str]](), self.keywords
        for end in sorted(self.ends):
            by_end[end] = words = self.former_keywords.get(end, words)
        return by_end | dict.fromkeys(list(by_end)[-1:], self.keywords)

    def _saying(self, by_end: Mapping[int, list[str]]) -> "Known":
        """With these keywords in its ranges. Words vary a little from range to range, which is not worth keeping."""
        in_order, former, last = sorted(by_end.items()), dict[int, list[str]](), None
        for end, words in in_order[:-1]:
            if last is None or 4 * len(last.intersection(words)) < 3 * max(len(words), len(last)):
                former[end], last = words, set(words)
        return replace(self, keywords=in_order[-1][1] if in_order else self.keywords, former_keywords=former)

    def recalling(self, then: "Known", end: int) -> "Known":
        """With the appearances at and before this range that an earlier version knew, if they have been dropped."""
        ends = {each.end for each in self.appearances}
        lacked = [
            each for each in sorted(each for each in then.appearances if each.end <= end)[-2:] if each.end not in ends
        ]
        if not lacked:
            return self
        by_use = sorted(self.appearances, key=lambda each: (each.end == end, each.end))
        known = self.only(by_use[len(lacked) - MOST_APPEARANCES :])
        for each in lacked:
            known = known.seen(then.as_group(each), each, then.notes)
        return known

    def seen(self, group: Group, now: Appearance, notes: Mapping[str, NameNote] = MappingProxyType({})) -> "Known":
        """The appearance takes the place of the same range's, or else a free one, or else the oldest."""
        ends = [each.end for each in self.appearances]
        free = len(ends) if len(ends) < MOST_APPEARANCES else ends.index(min(ends))
        place = ends.index(now.end) if now.end in ends else free
        bit = 1 << place
        members = {name: rest for name, bits in self.members.items() if (rest := bits & ~bit)}
        members |= {name: members.get(name, 0) | bit for name in group.members}
        new = {name: notes[name] for name in notes.keys() & group.members}
        noted = self.notes | new if now.end >= max(ends, default=0) else new | self.notes
        said = {end: words for end, words in self._by_range().items() if [end] != ends[place : place + 1]}
        return Known(
            self.id,
            min(self.first_seen, now.end),
            self.keywords,
            [*self.appearances[:place], now, *self.appearances[place + 1 :]],
            members,
            notes={name: noted[name] for name in sorted(noted) if name in members},
            ruled_at=self.ruled_at,
        )._saying(said | {now.end: group.said})


def _count(alike: Mapping[int, int], one: int, other: int = -1) -> int:
    """How many were in one of each set of appearances. `alike` counts the members who have the same bits."""
    return sum(count for bits, count in alike.items() if bits & one and bits & other)


class IdMatch(NamedTuple):
    """A known group's `id` for one of a result's groups. The greater of two is the better.

    It `is_exact` if the known one has had just those members. `words` are shared, and `nearness` is in time.
    """

    is_exact: bool
    is_exact_and_ruled: bool
    likeness: float
    words: int
    nearness: int
    id: str
    earliness: int

    @classmethod
    def across(cls, known: Known, likeness: float, place: int) -> "IdMatch":
        """For one that goes by the members alone."""
        return cls(likeness == 1, likeness == 1 and known.ruled_at > 0, likeness, 0, 0, known.id, -place)

    @property
    def place(self) -> int:
        return -self.earliness


def recognise(known: Sequence[Known], groups: Sequence[Group], end: int) -> None:
    give_ids(groups, matches(known, groups, end), {each.id for each in known})


def give_ids(groups: Sequence[Group], best_first: Iterable[IdMatch], in_use: Iterable[str]) -> None:
    """Gives each group the id of the known one that it is, or else an id that no other has."""
    ids, given, taken = dict[int, str](), set[str](), set(in_use)
    for each in best_first:
        if each.place not in ids and each.id not in given:
            ids[each.place] = each.id
            given.add(each.id)
    for place, group in enumerate(groups):
        while place not in ids and group.id in taken:
            group.id = "g-" + xxhash.xxh3_64_hexdigest(group.id.encode())[:10]
        group.id = ids.get(place, group.id)
        taken.add(group.id)


def matches(known: Sequence[Known], groups: Sequence[Group], end: int) -> list[IdMatch]:
    """Within one series of versions, best first."""
    return sorted(_matches(known, groups, end), reverse=True)


def _matches(known: Sequence[Known], groups: Sequence[Group], end: int) -> Iterator[IdMatch]:
    """Keywords alone never match: a verdict follows the id, and must not pass to strangers who use the same words.

    Nor does a group match by its `guests` alone. A reissue is also compared with the words of its own time.
    """
    places: dict[str, tuple[int, ...]] = {}
    for place, group in enumerate(groups):
        in_others = {name: (*places[name], place) for name in places.keys() & group.members}
        places |= dict.fromkeys(group.members, (place,)) | in_others
    for old in known:
        shared = Counter(chain.from_iterable(filter(None, map(places.get, old.members))))
        if not shared:
            continue
        roster = old.roster(nearest := old.nearest(end))
        wordings = [set(map(keyword_hash, each)) for each in (old.keywords_in(nearest.end), old.keywords)]
        guests = cache(partial(old.guests, end))
        for place, ever in shared.items():
            group = groups[place]
            likeness = 2 * len(roster.intersection(group.members)) / (len(roster) + len(group.members))
            now = set(map(keyword_hash, group.said))
            words = max(len(said & now) for said in wordings)
            same_words = any(2 * len(said & now) >= max(min(len(said), len(now)), 1) for said in wordings)
            is_alike = likeness >= 0.5 or (same_words and 2 * ever >= min(len(roster), len(group.members)))
            if likeness < 1 and is_alike and (old.members.keys() & group.members) <= guests():
                continue
            if likeness == 1 or (is_alike and not old.needs_same_members):
                is_exact = likeness == 1 or (ever == len(group.members) and old.has_had_just(group.members))
                is_ruled = is_exact and old.ruled_at > 0 and not old.needs_same_members
                yield IdMatch(is_exact, is_ruled, likeness, words, -abs(nearest.end - end), old.id, -place)


def track(known: Known, group: Group, start: int, end: int, every_s: int) -> Track:
    """A group continues if its last range was the one before, or touches or overlaps this one."""
    if (last := known.before(end)) is None:
        return Track("new" if known.first_seen >= end else "continuing", min(known.first_seen, end), None, [], [])
    before, members = known.roster(last), set(group.members)
    return Track(
        "continuing" if last.end >= min(start, end - every_s) else "returning",
        known.first_seen,
        last.version or None,
        sorted(members - before),
        sorted(before - members),
        left_at=last.end if before - members else msgspec.UNSET,
    )


def track_in_both(own: Track, other: Track) -> Track:
    """For a group that the other series has shown too. Its members are compared with that only after a gap."""
    if own.status == "new":
        own = other if other.status == "returning" else replace(own, status=other.status)
    return replace(own, first_seen=min(own.first_seen, other.first_seen))


def as_first_seen(newcomers: Iterable[Known], known: Sequence[Known], end: int) -> dict[str, str]:
    """The id that each would have got when it first appeared, if these had been known then."""
    ids, by_end = dict[str, str](), defaultdict[int, list[Known]](list)
    for each in newcomers:
        by_end[min(each.appearances).end].append(each)
    for first, some in sorted(by_end.items()):
        groups, given = [each.as_group(min(each.appearances)) for each in some], set(ids.values())
        held_since = {name: note.since for each in some for name, note in each.notes.items() if 0 < note.since < first}
        people = Continuity(groups, held_since, first)
        recognise([each.as_called(people) for each in known if each.id not in given], groups, end)
        ids |= {each.id: group.id for each, group in zip(some, groups, strict=True)}
    return ids


def reunited(ours: Sequence[Known], theirs: Sequence[Known], version: int) -> tuple[list[Known], dict[str, str]]:
    """Adds what a version knew to what has been learnt without it. A group that was taken for new gets its id back.

    Also returns the id that took the place of each stop-gap id.
    """
    since = {each.id: sorted(one for one in each.appearances if one.version > version) for each in ours}
    known = {each.id: each for each in theirs}
    newcomers = [each for each in ours if each.id not in known]
    resting = [each for each in theirs if not since.get(each.id)]
    ids = as_first_seen(newcomers, resting, max((each.last_seen for each in theirs), default=0))
    for each in ours:
        true_id = ids.get(each.id, each.id)
        if true_id not in known:
            known[true_id] = each
            continue
        for appearance in since[each.id]:
            known[true_id] = known[true_id].seen(each.as_group(appearance), appearance, each.notes)
    return list(known.values()), {id: true_id for id, true_id in ids.items() if true_id != id}


def published_meanwhile(ruled: Sequence[Known], known: Sequence[Known], since_version: int) -> dict[str, str]:
    """The published id of each group that was ruled on in a query, while a lead that did not know was naming it."""
    ids = {each.id for each in known}
    orphans = [each for each in ruled if each.id not in ids and each.ids_from is not None]
    pairs = list[tuple[str, str]]()
    for orphan in orphans:
        born = (each for each in known if orphan.last_seen <= each.first_seen == min(each.appearances).end)
        newcomers = [each for each in born if min(each.appearances).version > max(since_version, orphan.ids_from or 0)]
        own = orphan.members.keys()  # a query's pool has an id of its own, which no part of it takes over
        newcomers = [each for each in newcomers if 3 * len(own & each.members.keys()) >= 2 * len(own)]
        found = as_first_seen(newcomers, [orphan], orphan.last_seen)
        pairs += [(orphan.id, id) for id in found if found[id] == orphan.id]
    return dict(pairs)


def bounded(known: Sequence[Known], since: int) -> list[Known]:
    """Every group of the newest range, then the most recent of those seen since this time, while there is room."""
    ordered = sorted(known, key=lambda each: (-each.last_seen, each.id))
    kept = [each for each in ordered if each.last_seen == ordered[0].last_seen >= since]
    room = MOST_NAMES
    for each in ordered[len(kept) :][:MOST_DORMANT]:
        if each.last_seen >= since and len(each.members) <= room:
            kept.append(each)
            room -= len(each.members)
    return kept
