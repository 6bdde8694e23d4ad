"""Rule 4, for aliases that name no relay: only its gap to another report shows that a wrong clock gave a time.

A time repeats another if a measured error accounts for their gap, unless something happened to the name in between
that the same clock did not repeat. Each freeing of a name looks like the last, so one that is half of a rename goes by
the other half.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property

from msgspec.structs import replace

from shoal.collectives.team import Team
from shoal.identity.clocks import AGREE_S, Clocks, KnownClocks, WrongClock
from shoal.records.record import Alias, stable_hashes
from shoal.records.renewals import sent_by_relays
from shoal.records.reported import packed_relays, plain, without_relay

_TrueTimes = dict[float, float]
"""For each of one alias's times, the one that it repeats, or itself."""


def possible_errors(known: KnownClocks) -> Clocks:
    """Of only two relays, the later is taken for the wrong one, since messages go by the earlier."""
    errors = (replace(each, against="") for each in known.table if not (each.against and each.at_times))
    return KnownClocks(tuple(errors)).bands


def go_by_gaps(aliases: Sequence[Alias], known: KnownClocks) -> bool:
    """Unless this holds on some seat, `without_repeats` changes nothing on any."""
    return bool(possible_errors(known)) and bool(without_relay(aliases))


def without_repeats(aliases: Sequence[Alias], known: KnownClocks, until: float, team: Team) -> list[Alias]:
    """Of some names' aliases from before `until`. Those that name a relay all stay. A collective operation."""
    if not (errors := possible_errors(known)):
        return list(aliases)
    unnamed = plain(without_relay(aliases))
    times = {each.user: defaultdict[str, set[float]](set) for each in unnamed}
    for each in sent_by_relays(aliases) if unnamed else ():
        if each.user in times:
            times[each.user][each.same_as].add(each.ts)
    true_of = {name: _History(own, errors, until).true_times(name) for name, own in times.items()}
    true = {each: true_of[each.user][each.same_as][each.ts] for each in unnamed}
    for name, ts, renamed_at in _renames({each: ts for each, ts in true.items() if each.user != each.same_as}, team):
        if (freeing := Alias(name, ts, name)) in true:
            true[freeing] = renamed_at if renamed_at in times[name][name] else ts
    return [*filter(packed_relays, aliases), *(each for each, ts in true.items() if ts == each.ts)]


def _renames(givings: Mapping[Alias, float], team: Team) -> list[tuple[str, float, float]]:
    """Each rename from one of this seat's names, with its time and its true time. Those that are right come last."""
    leaving = defaultdict[int, list[tuple[str, float, float]]](list)
    renames = sorted(givings, key=lambda each: (each.same_as, each.ts, each.user))
    seats = team.seats_of(stable_hashes(each.same_as for each in renames))
    for seat, alias in zip(seats.tolist(), renames, strict=True):
        leaving[seat].append((alias.same_as, alias.ts, givings[alias]))
    return sorted(team.exchange(leaving), key=lambda each: (each[1] == each[2], each[2]))


class _History:
    """One name's aliases, as the times of each `same_as`."""

    def __init__(self, times: Mapping[str, set[float]], errors: Clocks, until: float) -> None:
        self._times, self._errors, self._until = {to: sorted(some) for to, some in times.items()}, errors, until
        self._unrepeated = dict[WrongClock, list[float]]()

    def true_times(self, name: str) -> dict[str, _TrueTimes]:
        """A name may be freed again and again, and an error that varies would fit nearly any two of those times."""
        steady = [each for each in self._errors if each.is_steady]
        return {to: self._by_gaps(times, steady if to == name else self._errors) for to, times in self._times.items()}

    def _by_gaps(self, times: list[float], errors: Sequence[WrongClock]) -> _TrueTimes:
        """The times that most errors point to are taken for true first.

        A clock that has no copy of such a time within its measured error may have one a little outside it.
        """
        if times[-1] - times[0] <= AGREE_S:
            return {ts: ts for ts in times}
        repeats, true_of = {true: self._repeats(true, times, errors) for true in times}, _TrueTimes()
        for true in sorted(times, key=lambda ts: -len({error for error, _ in repeats[ts]})):
            if true_of.setdefault(true, true) == true:
                true_of |= {ts: true for _, ts in repeats[true] if ts not in true_of}
                unheard = [_likely(each) for each in errors if all(each != error for error, _ in repeats[true])]
                true_of |= {ts: true for _, ts in self._repeats(true, times, unheard) if ts not in true_of}
        return true_of

    def _repeats(self, true: float, times: list[float], errors: Sequence[WrongClock]) -> list[tuple[WrongClock, float]]:
        """Each relay gives one time, so more times than wrong clocks show that the same thing happened again."""
        pairs = [(each, ts) for each in errors for ts in _copies(each, true, times) if not self._parts(each, true, ts)]
        clocks = Counter(ts for _, ts in pairs)
        return [(error, ts) for error, ts in pairs if len(_around(ts, ts, times)) <= clocks[ts]]

    def _parts(self, error: WrongClock, one: float, other: float) -> bool:
        """Whether the name has an alias between these times that this clock did not repeat."""
        if error not in self._unrepeated:
            likely = _likely(error) if error in self._errors else error
            seen = ((ts, to) for ts, to in self._originals if ts + likely.most < self._until)
            self._unrepeated[error] = [ts for ts, to in seen if not _copies(likely, ts, self._times[to])]
        first, last = min(one, other) + AGREE_S, max(one, other) - AGREE_S
        return bisect_right(self._unrepeated[error], first) < bisect_left(self._unrepeated[error], last)

    @cached_property
    def _originals(self) -> list[tuple[float, str]]:
        """The time and `same_as` of each alias that is surely no wrong clock's copy, in order."""
        originals = list[tuple[float, str]]()
        for to, times in self._times.items():
            copies = {ts for each in self._errors for true in times for ts in _copies(_likely(each), true, times)}
            originals += ((ts, to) for ts in times if ts not in copies and not self._may_be_early(ts))
        return sorted(originals)

    def _may_be_early(self, ts: float) -> bool:
        """Whether it may be a slow clock's copy of an alias that has not been read."""
        return any(each.since <= ts < each.holds_until and ts - each.least >= self._until for each in self._errors)


def _likely(error: WrongClock) -> WrongClock:
    """An error that varies was measured on messages, and an alias may have met more or less of it."""
    least, most = error.likely
    return replace(error, least=least, most=most)


def _copies(error: WrongClock, true: float, times: list[float]) -> list[float]:
    """Those of the times that this clock may have given to what happened at `true`."""
    return [ts for ts in _around(true + error.least, true + error.most, times) if error.explains(ts, true)]


def _around(first: float, last: float, times: list[float]) -> list[float]:
    return times[bisect_left(times, first - AGREE_S) : bisect_right(times, last + AGREE_S)]
