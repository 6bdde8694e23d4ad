"""The few rows of a seat that need rules 1 to 3. They show what clocks do, and are then settled into messages."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.identity import mistimed, older
from shoal.identity.clocks import AGREE_S
from shoal.identity.copies import Copies, Rows, among, are_touched, message_keys, sharing
from shoal.identity.majority import Ballots, Majorities
from shoal.identity.measuring import MOST_PARTNERS, ClockReadings
from shoal.identity.seat_rows import SeatRows
from shoal.identity.twinned import row_keys, united, unpacked
from shoal.records.record import decode_stub

_NO_ROWS = np.empty(0, np.intp)

Mask = NDArray[np.bool_]


class Settled(NamedTuple):
    """The time of each row of the stack. The `rows` count for doubtful messages, each with three flags of `Doubts`."""

    ts: NDArray[np.float64]
    rows: Rows
    flags: NDArray[np.bool_]
    counted_earlier: int
    taken_over: int
    twinned: bytes


class _Wanted(NamedTuple):
    """Some rows, of the stack and then from outside. No other row that takes part shares a key with any of them.

    `keys` has every row's. Those wanted that are `shared` are as `sharing` gives them.
    """

    keys: NDArray[np.uint64]
    is_wanted: Mask
    shared: Rows
    is_first: Mask

    @classmethod
    def of(cls, keys: NDArray[np.uint64], is_wanted: Mask) -> "_Wanted":
        shared, is_first = sharing(keys[is_wanted])
        return cls(keys, is_wanted, np.flatnonzero(is_wanted)[shared], is_first)

    def with_key_of_any(self, is_chosen: Mask) -> "_Wanted":
        is_wanted, key = self.is_wanted & is_chosen, np.cumsum(self.is_first, dtype=np.intp)
        is_wanted[self.shared] = is_kept = are_touched(key[is_chosen[self.shared]], len(key) + 1)[key]
        return _Wanted(self.keys, is_wanted, self.shared[is_kept], self.is_first[is_kept])


class Doubtful:
    """A seat's doubtful rows, taken in parts as they come to be known. Each part is shown to any `readings` at once.

    Rows bear on each other only if they have the same key, or through stamps. If a new part may bear on an earlier
    one, all rows are taken again as one. So the outcome is that of taking them together.
    """

    def __init__(self, seat: SeatRows, readings: ClockReadings | None) -> None:
        self._seat, self._readings, self._parts = seat, readings, list[_Part]()
        self._taken = [np.zeros(0, np.bool_)] * 2

    def take_the_sure(self) -> None:
        """The rows that stay here under the same person, and that no row from another seat is likely to bear on.

        Those are of names without an alias. If few relays saw a message, the others may have seen it under a new name.
        """
        if self._parts or (seat := self._seat).stamps:
            return
        is_wanted = _taking_part(seat)
        is_wanted[seat.aliased.now], is_wanted[len(seat.inside) + seat.aliased.around] = False, False
        count = np.append(seat.stack.each(lambda part: part.summary().count), seat.outside.counts())
        self._add(wanted := _Wanted.of(_keys(seat), is_wanted).with_key_of_any(count > MOST_PARTNERS))
        self._taken = np.split(wanted.is_wanted, [len(seat.inside)])

    def take_rest(self) -> None:
        """Since the last call, rows may have been added, but none that was taken may have changed."""
        seat, is_wanted, keys = self._seat, _taking_part(self._seat), _keys(self._seat)
        sides = np.split(is_wanted, [len(seat.inside)])
        is_new = is_wanted & ~np.concatenate(
            [np.pad(old, (0, len(new) - len(old))) for old, new in zip(self._taken, sides, strict=True)]
        )
        if self._parts and (seat.stamps or len(among(keys[is_wanted & ~is_new], keys[is_new]))):
            self._parts, is_new = [], is_wanted
        if not self._parts or is_new.any():
            self._add(_Wanted.of(keys, is_new))
        self._taken = sides

    def _add(self, wanted: _Wanted) -> None:
        if self._readings and not self._parts:
            self._readings.clear()
        self._parts.append(part := _Part(self._seat, wanted))
        if self._readings:
            part.show(self._readings)

    def settled(self, seat: SeatRows) -> Settled:
        """In a copy of the seat, it leaves inside only the rows that count, and brings in whole texts from outside."""
        whole = Settled(seat.stack.each(lambda part: part.ts), _NO_ROWS, np.empty((3, 0), np.bool_), 0, 0, b"")
        for part in self._parts:
            whole = part.settled(seat, whole)
        return whole


def show_all(seat: SeatRows, readings: ClockReadings) -> None:
    """Adds to what the `readings` have already."""
    _Part(seat, _Wanted.of(_keys(seat), _taking_part(seat))).show(readings)


class _Part:
    """The rows that share their person and id with another, whose sightings disagree, or that only wrong clocks saw.

    The rest of those that are `wanted` count as they are.
    """

    def __init__(self, seat: SeatRows, wanted: _Wanted) -> None:
        stack, (keys, is_wanted, shared, is_first) = seat.stack, wanted
        self._seat, (self._is_own, is_near) = seat, np.split(is_wanted, [len(seat.inside)])
        is_inside, ts = self._is_own.copy(), stack.each(lambda part: part.ts)
        known = among(stack.each(row_keys), unpacked(seat.nearby.twinned)) if seat.nearby.twinned else _NO_ROWS
        self._twinned = known[is_inside[known]]
        is_inside[known] = False
        key, is_around = np.cumsum(is_first), shared >= len(is_inside)
        is_now = ~is_around & np.append(is_inside, False).take(shared, mode="clip")
        is_met = are_touched(key[is_now], len(key) + 1) & (
            np.bincount(key[is_now | is_around], minlength=len(key) + 1) > 1
        )
        last, start = stack.each(lambda part: part.summary().last), seat.question.start
        is_doubtful = is_inside & ((last - ts > AGREE_S) | (ts < start))
        if (slow_s := seat.nearby.awaits_until - seat.question.end) > 0:
            may_be_alone = stack.each(lambda part: part.summary().count) <= 2 * seat.known.relays
            is_doubtful |= is_inside & may_be_alone & (ts >= seat.question.end - slow_s)
        is_doubtful[shared[is_now & is_met[key]]] = True
        around = np.sort(shared[is_around & is_met[key]]) - len(is_inside)
        if seat.known.taken_off:
            is_doubtful[mistimed.leaving(seat, np.flatnonzero(is_inside & ~is_doubtful))] = True
            around = np.union1d(around, among(keys := keys[len(is_inside) :], keys[mistimed.arriving(seat, is_near)]))
        self._rows = seat.some(np.flatnonzero(is_doubtful), around)
        self._turns: Iterable[tuple[Rows, Majorities | Copies]] = seat.copies(self._rows)

    def show(self, readings: ClockReadings) -> None:
        seat, rows, ts = self._seat, self._rows, self._seat.stack.each(lambda part: part.ts)
        self._turns = list(self._turns)  # they are gone through twice, and otherwise only one is held at a time
        count = seat.stack.each(lambda part: part.summary().count) * self._is_own
        count[rows.now] = 0
        few = np.flatnonzero((count > 1) & (count <= MOST_PARTNERS))
        for slot, some in _by_slot(few, ts[few], readings).items():
            for sightings, times in seat.stack.alike_in_relays(some):
                readings.add_few(sightings, slot, times)
        readings.add_few(older.in_time(seat.stamps))
        for _, copies in self._turns:
            if isinstance(copies, Majorities):
                ballots = copies.votes(MOST_PARTNERS, readings.measuring.slots)
                self._show_many(count > MOST_PARTNERS, ts, ballots, readings)
            else:
                readings.add(copies.votes())
                readings.add_leads(copies.leads())

    def _show_many(self, is_many: Mask, times: Array, ballots: Ballots, readings: ClockReadings) -> None:
        """Where many relays agree, whole rows are tallied as in time, and then their few strays are taken off again."""
        seat, (now, around, _, ts, *_), some = self._seat, self._rows, ballots.overwhelming
        is_many[now[some[some < len(now)]]] = True
        others = np.sort(some[some >= len(now)])
        inside = _by_slot(np.flatnonzero(is_many), times[is_many], readings)
        outside = _by_slot(around[others - len(now)], ts[others], readings)
        counts = [(slot, *seat.stack.relay_counts(rows)) for slot, rows in inside.items()]
        counts += [(slot, *seat.outside.located(rows).relay_counts()) for slot, rows in outside.items()]
        strays = ballots.stray_marks, readings.measuring.slots(ts[ballots.stray_rows])
        parts = [(marks, np.full(len(marks), slot), each) for slot, marks, each in counts]
        readings.add_many(*map(np.concatenate, zip(*parts, (*strays, np.full(len(strays[0]), -1)), strict=True)))
        readings.add_counted(ballots.off, ballots.outcome, ballots.times)
        readings.add(ballots.others)

    def settled(self, seat: SeatRows, before: Settled) -> Settled:
        """Together with the parts that were settled `before`."""
        start, end = seat.question.start, seat.question.end
        (now, around, user, first, *_), names, whole = self._rows, list(seat.stack.numbers), seat.whole
        chosen, times, flags, helping = [now[:0]], [first[:0]], [before.flags], [now[:0]]
        twinned, counted_earlier, taken_over = (
            [self._twinned],
            before.counted_earlier + len(self._twinned),
            before.taken_over,
        )
        for places, copies in self._turns:
            messages, is_now, is_early = copies.messages(seat.known), places < len(now), (first < whole.start)[places]
            messages = mistimed.kept_within(messages, whole) if seat.nearby.is_only_range else messages
            (message, row), is_in = messages.copies, (messages.ts >= start) & (messages.ts < end)
            is_corrected = messages.correction != 0
            is_touched = are_touched(message[is_now[row]], len(is_in)) | (is_corrected & is_in)
            is_in &= is_touched & ~((messages.said >= end) & (messages.said < seat.nearby.awaits_until))
            was_touched = are_touched(message[((first < start)[places] & ~is_early)[row]], len(is_in))
            counted_earlier += int(
                np.count_nonzero(is_touched & ~was_touched & ~is_corrected & (messages.ts < whole.start))
            )
            taken_over += int(np.count_nonzero(copies.may_have_copies(is_early)[messages.row[is_in & ~is_corrected]]))
            is_far_before = (messages.ts < seat.nearby.since) & ~is_corrected
            twinned.append(now[places[row[is_now[row] & is_far_before[message]]]])
            chosen.append(places[messages.row[is_in]])
            times.append(messages.ts[is_in])
            flags.append(np.array([e[is_in] for e in (messages.is_joined, messages.is_repeated, messages.is_disputed)]))
            helping.append(places[distinct(row[is_touched[message] & ~is_now[row]])])
        # A recount of one person has to find the copies from outside the range that had a say.
        places = np.concatenate(helping)
        places = places[seat.outside.is_moved[around[places - len(now)]]]
        for person, record in zip(user[places].tolist(), self._rows.records.take(places).records(), strict=True):
            seat.other_names[names[person]].add(decode_stub(record).user)

        is_own = (places := np.concatenate(chosen)) < len(now)
        rows, others = np.append(now, 0).take(places, mode="clip"), places[~is_own]
        seat.inside[self._twinned], seat.inside[now], seat.inside[rows[is_own]] = False, False, True
        keys = seat.stack.each(row_keys)[np.concatenate(twinned)].tobytes() if any(map(len, twinned)) else b""
        unaliased = others[~seat.outside.is_moved[around[others - len(now)]]]
        seat.spells.plain = (
            dict(zip(map(names.__getitem__, user[unaliased].tolist()), first[unaliased].tolist(), strict=True))
            | seat.spells.plain
        )
        rows[~is_own] = seat.add(self._rows.records.take(others).records(), user[others])
        (ts := np.append(before.ts, first[others]))[rows] = np.concatenate(times)
        rows, keys = np.append(before.rows, rows), united([before.twinned, keys])
        return Settled(ts, rows, np.concatenate(flags, axis=1), counted_earlier, taken_over, keys)


def _taking_part(seat: SeatRows) -> Mask:
    """Of the stack's rows, and then of those from outside."""
    return np.append(seat.inside, np.ones(len(seat.outside.id), np.bool_))


def _keys(seat: SeatRows) -> NDArray[np.uint64]:
    ids = np.append(seat.stack.each(lambda part: part.id), seat.outside.id)
    return message_keys(np.append(seat.stack.user, seat.outside.user), ids)


def _by_slot(values: Array, ts: NDArray[np.float64], readings: ClockReadings) -> dict[int, Array]:
    """In their order, which must be nearly that of the slots if this is to be quick."""
    order = np.argsort(slots := readings.measuring.slots(ts), kind="stable")
    starts, _ = runs(slots := slots.take(order))
    return dict(zip(slots[starts].tolist(), np.split(values.take(order), starts[1:]), strict=False))
