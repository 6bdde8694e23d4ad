"""Rule 1, for one relay: in which slots its clock was wrong, and by how much.

It is wrong in a slot if over a tenth of its sightings are over 2 s off, there or with the slots on each side. The
nearest measured slot stands in for an unmeasured one.

An altered text at another time may be an edit. So it tells only against a relay that alters texts when it is in time,
that is hardly ever in time, or that has much the same error in other messages.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import TypeVar

from msgspec.structs import replace

from shoal.identity.clock_table import Measured
from shoal.identity.clocks import AGREE_S, FOREVER, LEAST_ZONE_S, WrongClock, spanning
from shoal.identity.votes import VoteCount, VoteKind

T = TypeVar("T")

MOST_OFF = 1 / 10
LEAST_BLAMING = 2  # messages, since one odd message blames nobody
LEAST_STEADY = 3  # messages with one error, which edits seldom have
LEAST_UNCONFIRMED, LEAST_UNSTEADY = 8, 24  # messages that show an error with no majority, if it is exact and if not
OFF_RATIO = 4  # times the messages that do not show it
USUAL_SHARE = 3 / 4  # of the messages that are off, past which one steady error is all that a relay has
WIDER = 1.25  # times the errors of either, up to which two slots are one entry
_SIDES = VoteKind.SLOW, VoteKind.FAST


class _Slot:
    """One relay's votes. Those that are `unopposed` were in time, or on the side of a tie that set the time."""

    def __init__(self) -> None:
        self.in_time, self.unopposed, self.off = 0, 0, list[VoteCount]()


def verdict_on(
    entries: Sequence[VoteCount], name_of: Callable[[int], str], start_of: Callable[[int], int]
) -> Measured | None:
    """From one relay's entries, or None if they show nothing. `start_of` gives a slot's first time in the range."""
    slots = defaultdict[int, _Slot](_Slot)
    for each in entries:
        if each.kind & VoteKind.OFF:
            slots[each.slot].off.append(each)
        else:
            slots[each.slot].unopposed += each.votes
            slots[each.slot].in_time += 0 if each.kind & VoteKind.TIED else each.votes
    unopposed = sum(each.unopposed for each in slots.values())
    is_altering = _votes(each for each in entries if each.kind == VoteKind.ALTERED) >= LEAST_STEADY
    off = {at: _telling(own, _around(slots, at), unopposed, is_altering) for at, own in sorted(slots.items())}
    off = _unless_edits(off, is_altering)
    if usual := _steady([each for own in off.values() for each in own]):
        off = {at: [each for each in own if not _is_odd(each, own, usual)] for at, own in off.items()}
    if not (measured := [at for at in off if slots[at].in_time or off[at]]):
        return None
    told = [each for own in off.values() for each in own]
    decided = [each for each in told if not each.kind & VoteKind.TIED]
    blamed = [_errors(some) for side in _SIDES if _votes(some := _on(side, decided)) >= LEAST_BLAMING]
    alters = any(each.kind & VoteKind.ALTERED for each in told)

    edges = [0, *((one + other + 2) // 2 for one, other in pairwise(measured)), FOREVER]
    relay, wrong = name_of(entries[0].mark), list[WrongClock]()
    for at, (since, until) in zip(measured, pairwise(map(start_of, edges)), strict=True):
        own, near = _votes(off[at]), sum(map(_votes, _around(off, at)))
        right = sum(each.unopposed for each in _around(slots, at))
        if own > MOST_OFF * (own + slots[at].unopposed) or near > MOST_OFF * (near + right):
            for some in filter(None, (_on(side, off[at]) for side in _SIDES)):
                errors, at_times = _errors(some), slots[at].unopposed > own
                against = "" if any(map(errors.is_near, blamed)) else name_of(min(each.other for each in some))
                at_times |= bool(against) and not _is_shown(errors, told, unopposed)
                wrong.append(WrongClock(relay, errors.least, errors.most, since, until, alters, against, at_times))
    return Measured(min([start_of(measured[0]), *(each.since for each in wrong)]), list(_runs(wrong)))


def _unless_edits(off: dict[int, list[VoteCount]], is_altering: bool) -> dict[int, list[VoteCount]]:
    """Where a majority's own texts show one steady error, a slot with only altered texts at many errors holds edits."""
    plain = [each for own in off.values() for each in own if not each.kind & (VoteKind.ALTERED | VoteKind.TIED)]
    if is_altering or _votes(plain) < LEAST_BLAMING or not _errors(plain).is_steady:
        return off

    def are_edits(own: list[VoteCount]) -> bool:
        return bool(own) and all(each.kind & VoteKind.ALTERED for each in own) and not _errors(own).is_steady

    return {at: [] if are_edits(own) else own for at, own in off.items()}


def _is_shown(errors: WrongClock, off: list[VoteCount], unopposed: int) -> bool:
    """Whether a range shows an error that no majority has confirmed. Lags, which any relay may have, must not."""
    alike = [each for each in off if errors.is_near(_errors([each]))] if errors.is_steady else off
    least = LEAST_UNSTEADY if (own := _errors(alike)).most - own.least > AGREE_S else LEAST_UNCONFIRMED
    return _votes(alike) >= max(LEAST_BLAMING if errors.most < AGREE_S - LEAST_ZONE_S else least, OFF_RATIO * unopposed)


def _around(slots: Mapping[int, T], at: int) -> list[T]:
    return [slots[each] for each in (at - 1, at, at + 1) if each in slots]


def _votes(entries: Iterable[VoteCount]) -> int:
    return sum(each.votes for each in entries)


def _on(side: int, entries: Iterable[VoteCount]) -> list[VoteCount]:
    return [each for each in entries if each.kind & side]


def _errors(entries: Sequence[VoteCount]) -> WrongClock:
    return WrongClock("", min(each.least for each in entries), max(each.most for each in entries))


def _modes(entries: Iterable[VoteCount]) -> list[list[VoteCount]]:
    """Runs of entries whose errors lie together."""
    modes, reach = list[list[VoteCount]](), -FOREVER
    for each in sorted(entries, key=lambda each: each.least):
        if each.least > reach + 1:
            modes.append([])
        modes[-1].append(each)
        reach = max(reach, each.most)
    return modes


def _steady(entries: list[VoteCount]) -> WrongClock | None:
    """The error that nearly all of them have, if there is one."""
    usual = max(_modes(entries), key=_votes, default=[])
    is_usual = _votes(usual) >= max(LEAST_STEADY, USUAL_SHARE * _votes(entries))
    return _errors(usual) if is_usual and _errors(usual).is_steady else None


def _is_odd(entry: VoteCount, in_slot: list[VoteCount], usual: WrongClock) -> bool:
    """Whether it is rather an edit than another error."""
    others = [each for each in in_slot if not usual.is_near(_errors([each]))]
    return entry in others and bool(entry.kind & VoteKind.ALTERED) and _votes(others) < LEAST_STEADY


def _telling(own: _Slot, around: list[_Slot], unopposed: int, is_altering: bool) -> list[VoteCount]:
    """Those of the slot's entries that show an error. Beside a steady one, a few odd messages show no other.

    The relay was `unopposed` so often in the whole range.
    """
    seen = [each for slot in around for each in slot.off]
    sure = [each for slot in around for each in slot.off if not (each.kind & VoteKind.ALTERED and slot.unopposed)]
    sure = seen if is_altering else sure
    if usual := _steady(sure):
        return [each for each in own.off if usual.is_near(_errors([each]))]

    def is_shown(side: int) -> bool:
        is_often = is_altering and _votes(_on(side, own.off)) >= LEAST_STEADY
        is_tied = all(each.kind & VoteKind.TIED for each in _on(side, own.off))
        is_right = own.unopposed or unopposed >= (LEAST_STEADY if is_tied else 1)
        return is_often or not is_right or any(not each.kind & VoteKind.ALTERED for each in _on(side, seen))

    return [each for side in filter(is_shown, _SIDES) for each in _on(side, own.off)]


def _runs(wrong: list[WrongClock]) -> Iterator[WrongClock]:
    """Neighbouring slots with much the same errors are one entry."""
    last = None
    for each in sorted(wrong, key=lambda each: (each.most < 0, each.since)):
        if last and (last.until, last.at_times, not last.against) == (each.since, each.at_times, not each.against):
            both, widest = spanning([last, each]), max(one.most - one.least for one in (last, each))
            if last.is_near(each) and (both.is_steady or both.most - both.least <= WIDER * widest):
                last = replace(both, against=min(last.against, each.against))
                continue
        if last:
            yield last
        last = each
    if last:
        yield last
