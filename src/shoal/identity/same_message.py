"""Tells apart the messages among the sightings under one person, id and room, and picks the copy of each that counts.

| Sightings | Are one message |
|---|---|
| Whose texts read the same | At any times |
| Of which one is cut short or restyled | If their times agree, or their relays' wrong clocks account for the gap |

The earliest whole copy counts, of those that no wrong clock stamped. All this goes only by the sightings, their own
stamps and marks, and the stored findings. Every range that holds one of them has the same, and so picks the same copy.

Stamps name all the relays that gave a time, and a mark names only one. So a copy that has only a mark can be blamed on
no other relay, and on its own only by an error that accounts for the gap.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, product
from types import MappingProxyType
from typing import NamedTuple

from shoal.identity import texts
from shoal.identity.clocks import AGREE_S, Clocks, KnownClocks, WrongClock
from shoal.records.marks import NO_RELAY, mark_for
from shoal.records.record import Message
from shoal.records.stamps import Witnesses

MOST_SLOW = 8  # clocks among one message's relays, so that one text said again and again stays cheap


Marks = Mapping[Message, int]


class _Senders(NamedTuple):
    """The relays that are known to have given one time. Unless it `is_stamped`, there may well be others."""

    relays: set[str]
    is_stamped: bool

    @property
    def stamped(self) -> set[str]:
        return self.relays if self.is_stamped else set()


_SendersOf = Callable[[list[Message]], _Senders]


class OneMessage(NamedTuple):
    """`mistimed` are those of its `copies` that bear a wrong clock's time."""

    counting: Message
    copies: list[Message]
    mistimed: set[Message]


@dataclass(slots=True)
class _Wording:
    """The sightings of one text, in `moments` whose times agree. `in_time` is the first that no wrong clock stamped."""

    moments: list[list[Message]]
    in_time: list[Message]
    mistimed: set[Message] = field(default_factory=set)
    is_cut: bool = False
    is_outvoted: bool = False
    is_paired: bool = False  # with another text, by the gap between the clocks of only two relays

    @property
    def ts(self) -> float:
        return self.in_time[0].ts

    @property
    def last_ts(self) -> float:
        """Of those in time that are the first of their second."""
        return next(each.ts for each in self.in_time if int(each.ts) == int(self.in_time[-1].ts))

    @property
    def copies(self) -> list[Message]:
        return list(chain.from_iterable(self.moments))


class CopyRules:
    def __init__(self, clocks: Clocks, witnesses: Witnesses) -> None:
        self._findings, self._witnesses = KnownClocks(clocks), witnesses

    def messages(self, sightings: Sequence[Message], marks: Marks = MappingProxyType({})) -> list[OneMessage]:
        senders_of = partial(self._senders, sightings, marks)
        wordings = [self._timed(some, senders_of) for some in texts.wordings(sightings)]
        if len(wordings) == 1:
            return [OneMessage(wordings[0].in_time[0], wordings[0].copies, wordings[0].mistimed)]
        firsts = [each.in_time[0] for each in wordings]
        cuts, restyled = list(texts.cut_from(firsts)), list(texts.restyled(firsts))
        joins = _Joins(len(wordings))
        # First what a wrong clock altered. A whole text from such a clock may also have only cut copies beside it.
        either_way = [*restyled, *((other, one) for one, other in restyled)]
        for pairs, is_altered in (cuts, True), (either_way, True), ([(whole, cut) for cut, whole in cuts], False):
            for odd, right in pairs:
                is_free = not (wordings[odd].is_outvoted or wordings[right].is_outvoted)
                if is_free and self._is_mistimed_copy(wordings[odd], wordings[right], is_altered, senders_of):
                    wordings[odd].is_outvoted = True
                    joins.join(odd, right)
        for odd, right in [*cuts, *restyled] if self._findings.between_two else ():
            (early, late) = sorted((wordings[odd], wordings[right]), key=lambda each: each.ts)
            if not (late.is_paired or early.is_paired) and self._are_two_clocks_apart(late, early, senders_of):
                late.is_paired = early.is_paired = True
                late.mistimed.update(late.in_time)
                wordings[odd].is_cut |= (odd, right) in cuts
                joins.join(odd, right)
        for one, other in restyled:
            if _agree(wordings[one], wordings[other]):
                joins.join(one, other)
        # A text may start several others, but was cut from only one.
        styles, cut_styles = [joins.root(place) for place in range(len(wordings))], set[int]()
        for cut, whole in cuts:
            if _agree(wordings[cut], wordings[whole]) and styles[cut] not in cut_styles:
                wordings[cut].is_cut = True
                cut_styles |= {styles[cut]} - {styles[whole]}
                joins.join(cut, whole)
        by_message = dict[int, list[_Wording]]()
        for place, wording in enumerate(wordings):
            wording.is_cut |= styles[place] in cut_styles
            by_message.setdefault(joins.root(place), []).append(wording)
        return list(map(_message_of, by_message.values()))

    def _senders(self, among: Sequence[Message], marks: Marks, copies: list[Message]) -> _Senders:
        stamped, marked = self._witnesses.relays(copies, among), {marks.get(each, NO_RELAY) for each in copies}
        others = marked.difference([NO_RELAY], map(mark_for, stamped))
        return _Senders(stamped.union(map(self._findings.relay_marked, others)), bool(stamped))

    def _timed(self, copies: list[Message], senders_of: _SendersOf) -> _Wording:
        if len(moments := _moments(copies)) == 1:
            return _Wording(moments, copies)
        senders = [senders_of(each) for each in moments]
        ts = [each[0].ts for each in moments]
        places = range(min(len(ts), MOST_SLOW + 1))
        at = max(at for at in places if self._follows_slow_clocks(at, ts, senders))
        later = (moments[i] for i in range(at + 1, len(ts)) if self._lags(ts[i], senders[i], ts[at], senders[at]))
        return _Wording(moments, moments[at], set(chain(*moments[:at], *later)))

    def _follows_slow_clocks(self, at: int, ts: list[float], senders: list[_Senders]) -> bool:
        """Whether every earlier moment is a slow relay's, and this one is not known to be a wrong relay's.

        A moment without stamps is taken for a slow relay's if that one's error accounts for it, and for no other.
        """
        relays = [each.stamped for each in senders[: at + 1]]
        if at and relays[at] and (self._is_slow(ts[at], relays[at]) or self._blamed(ts[at], relays[at], ts[0])):
            return False
        unknown = [self._slow_unstamped(ts[i], senders[i], ts[at], senders[at]) for i in range(at) if not relays[i]]
        is_enough = all(unknown) and len({each.relay for some in unknown for each in some}) >= len(unknown)
        return is_enough and all(self._is_slow(ts[i], relays[i]) for i in range(at) if relays[i])

    def _slow_unstamped(self, ts: float, senders: _Senders, later_ts: float, later: _Senders) -> list[WrongClock]:
        """The clocks that may have given an earlier time to the same text.

        The sample can miss a small relay. If no mark accounts for the gap and a steady error does, it has that one.
        """
        if (own := self._blamed(ts, senders.relays, later_ts)) or self._blamed(later_ts, later.relays, ts):
            return own
        shared = self._blamed(ts, set(), later_ts) if senders.relays.isdisjoint(later.relays) else []
        return [each for each in shared if each.most - each.least <= AGREE_S]

    def _is_slow(self, ts: float, relays: set[str]) -> bool:
        return relays <= {each.relay for each in self._findings.of(relays, ts) if each.most < 0}

    def _lags(self, ts: float, senders: _Senders, true_ts: float, right: _Senders) -> bool:
        """A later copy moves no message, so for this its own stamps are proof enough."""
        relays, majority = senders.stamped, right.stamped
        if 0 < len(relays) < len(majority) and relays.isdisjoint(majority):
            return True
        if self._findings.apart(senders.relays, ts, right.relays, true_ts):
            return True
        fast = {each.relay for each in self._findings.of(senders.relays, ts) if each.most > 0}
        return bool(senders.relays and senders.relays <= fast) or bool(not relays and self._blamed(ts, relays, true_ts))

    def _blamed(self, ts: float, relays: set[str], true_ts: float) -> list[WrongClock]:
        """The clocks that may have given this time. A copy that any other relay is known to have sent is right."""
        suspects = self._findings.of(relays, ts) if relays else self._findings.bands
        clocks = [each for each in suspects if each.explains(ts, true_ts)]
        return clocks if relays <= {each.relay for each in clocks} else []

    def _is_mistimed_copy(self, one: _Wording, other: _Wording, is_altered: bool, senders_of: _SendersOf) -> bool:
        """A relay has its mark on right copies too, if it only lags at times or its clock has just been corrected.

        So with no stamp, a text is taken for such a copy only if that relay alters texts.
        """
        if not self._findings.bands or abs(one.ts - other.ts) <= AGREE_S:
            return False
        (relays, is_stamped), (theirs, _) = senders_of(one.in_time), senders_of(other.in_time)
        blamed = self._blamed(one.ts, relays, other.ts)
        is_slow = relays and one.ts < other.ts and self._is_slow(one.ts, relays)
        if is_stamped or (is_slow and any(each.alters for each in self._findings.of(relays, one.ts))):
            is_explained = bool(blamed) or self._are_both_mistimed(one.ts, relays, other.ts, theirs)
            return is_explained and relays.isdisjoint(theirs)
        is_free = relays.isdisjoint(theirs) if relays else not (one.mistimed or other.mistimed)
        return is_altered and is_free and any(each.alters for each in blamed)

    def _are_two_clocks_apart(self, late: _Wording, early: _Wording, senders_of: _SendersOf) -> bool:
        ours, theirs = senders_of(late.in_time), senders_of(early.in_time)
        clocks = self._findings.apart(ours.relays, late.ts, theirs.relays, early.ts)
        return any(each.alters or (ours.is_stamped and theirs.is_stamped) for each in clocks)

    def _are_both_mistimed(self, ts: float, relays: set[str], other_ts: float, theirs: set[str]) -> bool:
        """Whether only wrong relays gave either time, and their errors together account for the gap."""

        def true_times(relays: set[str], ts: float) -> Iterator[list[tuple[float, float]]]:
            return ([(ts - c.most, ts - c.least) for c in self._findings.of([relay], ts)] for relay in relays)

        pairs = product(true_times(relays, ts), true_times(theirs, other_ts))
        return bool(theirs) and all(
            any(max(one[0] - other[1], other[0] - one[1]) <= AGREE_S for one, other in product(*pair)) for pair in pairs
        )


class _Joins:
    """Disjoint sets of places."""

    def __init__(self, size: int) -> None:
        self._parents = list(range(size))

    def root(self, place: int) -> int:
        while (parent := self._parents[place]) != place:
            self._parents[place] = self._parents[parent]
            place = parent
        return place

    def join(self, one: int, other: int) -> None:
        self._parents[self.root(one)] = self.root(other)


def _agree(one: _Wording, other: _Wording) -> bool:
    is_settled = any(each.is_outvoted or each.is_paired for each in (one, other))
    return max(one.ts - other.last_ts, other.ts - one.last_ts) <= AGREE_S and not is_settled


def _moments(copies: list[Message]) -> list[list[Message]]:
    """Runs of copies whose times agree. One second's stay together, as if only its first had been kept."""
    moments = [[copies[0]]]
    for each in copies[1:]:
        if each.ts - moments[-1][0].ts > AGREE_S and int(each.ts) != int(moments[-1][-1].ts):
            moments.append([])
        moments[-1].append(each)
    return moments


def _message_of(wordings: list[_Wording]) -> OneMessage:
    right = [each for each in wordings if not each.is_outvoted] or wordings
    best = min(right, key=lambda each: (each.is_cut, texts.preference(each.in_time[0])))
    mistimed = {copy for each in wordings for copy in (each.copies if each.is_outvoted else each.mistimed)}
    return OneMessage(best.in_time[0], [copy for each in wordings for copy in each.copies], mistimed)
