"""Drops the aliases that repeat another by a wrong clock.

That goes by their relays (repeats.py). Those that name none, like all from before format level 4, go by the gaps alone.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from itertools import chain

from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.identity.agreed import agreed
from shoal.identity.aliases import NOTHING_KNOWN, Spoken
from shoal.identity.clocks import AGREE_S, Clocks, KnownClocks, WrongClock, blaming, undecided
from shoal.identity.repeats import Reports, TrueTimes, surely_right, true_times
from shoal.records.marks import NO_RELAY, mark_in
from shoal.records.record import Alias, Stamp, decode_stub, stable_hashes
from shoal.records.reported import plain, relays_of

RecordsOf = Callable[[set[str]], Iterable[bytes]]
"""Gives the saved messages of some names, and perhaps of others."""


def findings_on_aliases(clocks: Clocks) -> KnownClocks:
    """Of only two relays, the later is taken for the wrong one, since messages go by the earlier."""
    return KnownClocks((*blaming(clocks), *(replace(each, against="") for each in undecided(clocks))))


def without_mistimed(
    aliases: list[Alias],
    clocks: Clocks,
    until: int,
    team: Team,
    stamps: Iterable[Stamp] = (),
    records_of: RecordsOf = lambda _: (),
) -> list[Alias]:
    """Of the aliases from before `until`, and less their relays. A collective operation, if any clock is wrong.

    Each freeing of a name looks like the last, so one that is half of a rename goes by the other half.

    A slow clock's giving of a name stays, since the messages that only that relay saw need it, unless the name still
    had another holder then. Its aliases may show that, or else a stamp or mark of a right relay that saw it speak.
    """
    if not clocks:
        return agreed(aliases)
    times, findings = defaultdict[str, dict[str, dict[float, set[str]]]](dict), findings_on_aliases(clocks)
    for alias in aliases:
        times[alias.user].setdefault(alias.same_as, {}).setdefault(alias.ts, set()).update(relays_of(alias))
    histories = {name: _History(own, findings, until) for name, own in times.items()}
    given = {(name, to): histories[name].true_times(to) for name, own in times.items() for to in own if to != name}
    renamed_at, kept, ahead = _renames(given, team), set[Alias](), list[Alias]()
    early = {name for (name, _), some in given.items() if any(ts < true for ts, true in some.items())}
    spoke = _rightly_seen(early, stamps, records_of, findings) if early else NOTHING_KNOWN
    for name, own in times.items():
        doubtful = (freeings := own.pop(name, {})).keys() - surely_right(freeings, findings)
        halves = {ts: renamed_at[name, ts] for ts in doubtful if (name, ts) in renamed_at}
        freed = histories[name].true_times(name, is_freeing=True) | halves
        kept.update(Alias(name, ts, name) for ts, true in freed.items() if ts == true or true not in freed)
        givings = {true for to in own for true in given[name, to].values()}
        events = sorted({*freed.values(), *givings})
        for to in own:
            standing = sorted(ts for ts, true in given[name, to].items() if ts == true)
            kept.update(Alias(name, ts, to) for ts in standing)
            for ts, true in given[name, to].items():
                is_lent = (before := bisect_left(events, ts)) and events[before - 1] in givings
                is_held = is_lent or before < bisect_left(events, true - AGREE_S) or freed.get(true) == true
                is_held = is_held or spoke.between(name, ts, true - AGREE_S)
                if ts < true and not is_held and not _around(ts, ts, standing):  # or it would hide that one
                    ahead.append(Alias(name, ts, to))
    return agreed(each for each, bare in zip(aliases, plain(aliases), strict=True) if bare in kept) + ahead


def _rightly_seen(names: set[str], stamps: Iterable[Stamp], records_of: RecordsOf, findings: KnownClocks) -> Spoken:
    by_hash = dict(zip(stable_hashes(names).tolist(), names, strict=True))
    stamped = ((by_hash[each.name_hash], each.ts, each.relay) for each in stamps if each.name_hash in by_hash)
    marks = ((decode_stub(record), mark_in(record)) for record in records_of(names))
    marked = ((each.user, each.ts, findings.relay_marked(mark)) for each, mark in marks if mark != NO_RELAY)
    return Spoken.of(0, ((name, ts) for name, ts, relay in chain(stamped, marked) if not findings.of([relay], ts)))


def _renames(given: dict[tuple[str, str], TrueTimes], team: Team) -> dict[tuple[str, float], float]:
    """The true time of each rename from one of this seat's names, by that name and the time that a relay gave."""
    leaving = defaultdict[int, list[tuple[str, float, float]]](list)
    for seat, ((_, to), some) in zip(team.seats_of(stable_hashes(to for _, to in given)), given.items(), strict=True):
        leaving[int(seat)] += ((to, ts, true) for ts, true in some.items())
    arrived = sorted(team.exchange(leaving), key=lambda each: (each[1] == each[2], each[2]))
    return {(name, ts): true for name, ts, true in arrived}  # a time that is right for any rename is right


class _History:
    """One name's aliases, as the sorted times of each `same_as`."""

    def __init__(self, reports: Mapping[str, Reports], findings: KnownClocks, until: int) -> None:
        self._reports, self._findings = dict(reports), findings
        self._times, self._clocks = {to: sorted(some) for to, some in reports.items()}, findings.bands
        self._until, self._unrepeated = until, dict[WrongClock, list[float]]()

    def true_times(self, same_as: str, is_freeing: bool = False) -> TrueTimes:
        if not (times := self._times.get(same_as, [])) or times[-1] - times[0] <= AGREE_S:
            return {ts: ts for ts in times}
        reports = self._reports[same_as]
        by_gaps = {} if all(reports.values()) else self._by_gaps(times, is_freeing)
        guessed = {ts: true for ts, true in by_gaps.items() if not reports[ts]}
        right = surely_right(reports, self._findings).union(ts for ts, true in guessed.items() if ts == true)
        return guessed | true_times(reports, right, self._findings)

    def _by_gaps(self, times: list[float], is_freeing: bool) -> TrueTimes:
        """The times that most wrong clocks point to are taken for true first.

        A name may really be freed again and again, and an error that varies would fit nearly any two of those times.
        """
        clocks = [each for each in self._clocks if not is_freeing or each.most - each.least <= 2 * AGREE_S]
        of, true_of = {true: self._repeats(true, times, clocks) for true in times}, TrueTimes()
        for true in sorted(times, key=lambda ts: (-len({relay for relay, _ in of[ts]}), ts)):
            if true_of.setdefault(true, true) == true:
                true_of |= {ts: true for _, ts in of[true] if ts not in true_of}
        return true_of

    def _repeats(self, true: float, times: list[float], clocks: list[WrongClock]) -> set[tuple[str, float]]:
        """Each relay gives one time, so more times than wrong relays show that the same thing happened again."""
        pairs = ((clock, ts) for clock in clocks for ts in _copies(clock, true, times))
        blamed = {(clock.relay, ts) for clock, ts in pairs if not self._happened_between(clock, true, ts)}
        relays = Counter(ts for _, ts in blamed)
        return {(relay, ts) for relay, ts in blamed if len(_around(ts, ts, times)) <= relays[ts]}

    def _happened_between(self, clock: WrongClock, one: float, other: float) -> bool:
        """Whether the name has an alias in between that this clock did not repeat. The two are then two events."""
        if clock not in self._unrepeated:
            seen = ((ts, to) for ts, to in self._originals if ts + clock.most < self._until)
            self._unrepeated[clock] = [ts for ts, to in seen if not _copies(clock, ts, self._times[to])]
        first, last = min(one, other) + AGREE_S, max(one, other) - AGREE_S
        return bisect_right(self._unrepeated[clock], first) < bisect_left(self._unrepeated[clock], last)

    @cached_property
    def _originals(self) -> list[tuple[float, str]]:
        """The time and `same_as` of each alias that is surely no wrong clock's copy, in order."""
        originals = list[tuple[float, str]]()
        for to, times in self._times.items():
            copies = {ts for each in self._clocks for true in times for ts in _copies(each, true, times)}
            originals += ((ts, to) for ts in times if ts not in copies and not self._may_be_early(ts))
        return sorted(originals)

    def _may_be_early(self, ts: float) -> bool:
        """Whether it may be a slow clock's copy of an alias that has not been read."""
        return any(each.since <= ts < each.until and ts - each.least >= self._until for each in self._clocks)


def _copies(clock: WrongClock, true: float, times: list[float]) -> list[float]:
    """Those of the times that this clock may have given to what happened at `true`."""
    return [ts for ts in _around(true + clock.least, true + clock.most, times) if clock.explains(ts, true)]


def _around(first: float, last: float, times: list[float]) -> list[float]:
    return times[bisect_left(times, first - AGREE_S) : bisect_right(times, last + AGREE_S)]
