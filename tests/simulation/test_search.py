"""Every interleaving of saving, restarting, catching up and sealing, for one record in one window.

This is a model of the rules and not the real code. It is small enough to search completely, which seeds cannot do.
Confirmations never expire, which covers slow replies, paused owners and replaced processes that live on.
"""

import itertools
from typing import NamedTuple

MOST_RESTARTS = 2


class Member(NamedTuple):
    """`epoch` and `fenced` are its view of the ledger. While it catches up, `needs` is the epoch that it began."""

    holds: bool = False
    epoch: int = 0
    fenced: bool = False
    vouches: bool = True
    needs: int = 0
    recalled: tuple[int, ...] = ()
    spoiled: bool = False
    confirmed: frozenset[int] = frozenset()
    vouched: bool | None = None  # once the sealer has read it, and not found the record


class State(NamedTuple):
    crew: tuple[Member, ...] = (Member(),) * 3
    epoch: int = 0
    closed: bool = False
    restarts: int = 0
    acknowledged: bool = False

    def where(self, seat, **changes):
        return self._replace(crew=(*self.crew[:seat], self.crew[seat]._replace(**changes), *self.crew[seat + 1 :]))


def steps(state, is_quorum):
    """Left out, since they can only help: a sealer that finds the record, and more copies once it is acknowledged."""
    yield state._replace(closed=True)
    for seat, member in enumerate(state.crew):
        yield state.where(seat, epoch=state.epoch, fenced=state.closed)
        if member.epoch < state.epoch:
            yield state.where(seat, epoch=member.epoch + 1)
        if not member.fenced and not state.acknowledged:
            yield simplified(state.where(seat, holds=True, confirmed=member.confirmed | {member.epoch}), is_quorum)
        if member.fenced and member.vouched is None and not member.holds:
            yield state.where(seat, vouched=member.vouches)
        if state.restarts < MOST_RESTARTS and seat <= state.restarts:  # members are alike, so take them in order
            yield from restarts(state._replace(restarts=state.restarts + 1), seat)
        if member.needs:
            yield from catching_up(state, seat)


def restarts(state, seat):
    """A disk may be lost whenever every other lost disk has caught up."""
    view = {"epoch": state.epoch, "fenced": state.closed, "needs": 0 if state.closed else state.epoch + 1}
    yield (state := state.where(seat, vouches=False, recalled=(), **view))
    if not any(mate.spoiled for other, mate in enumerate(state.crew) if other != seat):
        yield state.where(seat, holds=False, spoiled=True)


def catching_up(state, seat):
    member = state.crew[seat]
    yield state._replace(epoch=max(state.epoch, member.needs))
    for other, mate in enumerate(state.crew):
        if other != seat and other not in member.recalled and mate.epoch >= member.needs:
            yield state.where(seat, holds=member.holds or mate.holds, recalled=tuple(sorted((*member.recalled, other))))
    if len(member.recalled) == 2:
        yield state.where(seat, vouches=True, needs=0, recalled=(), spoiled=member.spoiled and state.closed)


def simplified(state, is_quorum):
    """Forgets what can no longer matter."""
    pairs = itertools.combinations([member.confirmed for member in state.crew], 2)
    if any(itertools.starmap(is_quorum, pairs)):
        return state._replace(acknowledged=True, crew=tuple(m._replace(confirmed=frozenset()) for m in state.crew))
    return state


def loses_the_record(state):
    heard = [member.vouched for member in state.crew if member.vouched is not None]
    return state.acknowledged and (len(heard) == 3 or sum(heard) >= 2)


def search(is_quorum):
    """The first state that loses an acknowledged record, if there is one, and how many states were seen."""
    seen, frontier = {State()}, [State()]
    while frontier:
        state = frontier.pop()
        if loses_the_record(state):
            return state, len(seen)
        for following in steps(state, is_quorum):
            if following not in seen:
                seen.add(following)
                frontier.append(following)
    return None, len(seen)


def test_no_interleaving_loses_a_record_confirmed_twice_in_one_epoch():
    loss, states = search(lambda one, other: one & other)
    print(states, "states")
    assert loss is None
    assert states > 100_000


def test_confirmations_from_different_epochs_would_lose_one():
    assert search(lambda one, other: one and other)[0] is not None
