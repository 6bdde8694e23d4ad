"""Rule 4: puts one seat's rows under their people, and moves each to the seat of the name that its person began under.

A name is resolved at its message's time. If only wrong clocks saw the message, their error is taken off first.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import compress
from math import inf
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.identity import borderline
from shoal.identity.aliases import Aliases
from shoal.identity.borderline import Claim
from shoal.identity.chains import Holder
from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.copies import Copies, Rows, among, are_touched, in_turns, message_keys, sharing
from shoal.identity.events import NameEvents, NameLink
from shoal.identity.lagging import Guesses, near_events
from shoal.identity.majority import Majorities
from shoal.identity.memo import CountingMemo
from shoal.identity.name_table import NameHistory, NameTable, Saved
from shoal.identity.nearby import Nearby, Outside, WholeRange, reaches
from shoal.identity.spells import Spells, first_and_last
from shoal.identity.timeline import Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.marks import NO_RELAY
from shoal.records.question import Question
from shoal.records.record import Stamp, decode_stub, stable_hash, stable_hashes
from shoal.records.sightings import RowSummary, Sightings
from shoal.records.stamps import Witnesses
from shoal.records.stubs import Stubs
from shoal.records.table import Located, Stack, Table


class _Arrival(msgspec.Struct, array_like=True):
    """Records under one name, for a holder's seat: those in the range, those outside, and their stamps.

    The `borderline` ones are somebody else's unless they are claimed. Each has the time that would make it theirs.
    """

    holder: Holder
    name: str
    inside: list[bytes] = []
    outside: list[bytes] = []
    borderline: list[tuple[bytes, float]] = []
    stamps: list[Stamp] = []
    spell: tuple[float, ...] = ()


class _Aliased(NamedTuple):
    """Rows of names that have aliases, first of the stack and then from outside, and when each was said."""

    now: Rows
    around: Rows
    user: NDArray[np.int32]
    said: NDArray[np.float64]


class SomeRows(NamedTuple):
    """Rows of the stack and then from outside, with each one's number, first time, message key and record."""

    now: Rows
    around: Rows
    user: NDArray[np.int32]
    ts: NDArray[np.float64]
    keys: NDArray[np.uint64]
    is_far: NDArray[np.bool_]
    records: Located


class SeatRows:
    """`inside` marks the rows of the stack that reach into the range, and are still this seat's.

    Making it is a collective operation. Each seat passes the messages, aliases and nearby records of its own lanes.
    If it `is_optimistic`, as a `NameHistory` may be, it may raise VoidChains on every seat.
    It has `spells` only if it is made `with_spells`.
    """

    def __init__(
        self,
        tables: Sequence[Table],
        aliases: Saved,
        question: Question,
        life: Lifetime | int,
        team: Team,
        nearby: Nearby,
        memo: CountingMemo | None = None,
        is_optimistic: bool = False,
        with_spells: bool = False,
    ) -> None:
        memo = memo or CountingMemo()
        self.question, self.nearby, self.known = question, nearby, KnownClocks(nearby.clocks)
        self.stack, self.stamps = Stack(tables, memo.numbering), nearby.all_stamps()
        self.inside = self.stack.each(lambda part: reaches(part.ts, part.summary().last, question))
        self.outside = Outside([*tables, *nearby.stubs], self.stack, nearby, question)
        self.other_names, self.claims = defaultdict[str, set[str]](set), list[Claim]()

        whole = self.whole = WholeRange.of(question, nearby)
        history, names = (
            NameHistory(NameTable.of(aliases), self.known, whole.bounds(life), team, memo.names, is_optimistic),
            list(self.stack.numbers),
        )
        events = history.events(hashes := memo.numbering.hashes[: None if history.size else 0])
        self.aliased, self.contested_names = self._said(among(hashes, events.name)), history.contested_names
        self._follow_lagging_relays(NameTable.of(aliases), events)
        contested = {number: names[number] for number in among(hashes, events.name[events.is_contested]).tolist()}
        self.spoken = self._spoken(contested)
        self.aliases = Aliases(history, life, whole.end, whole.spoken or self.spoken)
        self.spells = Spells()
        self._put_under_people(team, with_spells)

    def witnesses(self) -> Witnesses:
        return Witnesses(lambda: self.stamps)

    def some(self, now: Rows, around: Rows) -> SomeRows:
        """These rows of the stack, and then these from outside. Both must ascend."""
        stack, outside = self.stack, self.outside
        user, ts = np.append(stack.user[now], outside.user[around]), np.append(stack.at("ts", now), outside.ts(around))
        keys, is_far = (
            message_keys(user, np.append(stack.at("id", now), outside.id[around])),
            np.zeros(len(ts), np.bool_),
        )
        is_far[len(now) :] = self.nearby.is_far(ts[len(now) :], outside.summary(around).last)
        records = Located.joined([stack.located(now), outside.located(around)])
        return SomeRows(now, around, user, ts, keys, is_far, records)

    def copies(self, rows: SomeRows) -> Iterator[tuple[Rows, Majorities | Copies]]:
        """Some of the rows at a time, with their places among them."""
        shared, is_first = sharing(rows.keys)
        order = np.append(np.flatnonzero(~are_touched(shared, len(rows.keys))), shared)
        is_first = np.append(np.ones(len(order) - len(shared), np.bool_), is_first)
        if (is_beyond := rows.is_far | (rows.ts < self.nearby.since)).any():
            is_near = ~np.isin(rows.keys[order], rows.keys[is_beyond])
            order, is_first = order[is_near], is_first[is_near]
        majorities = Majorities(rows.records, order, is_first, self.known.marks_since(self.nearby.since))
        yield majorities.taken, majorities
        witnesses = self.witnesses()
        for places in in_turns(np.flatnonzero(~are_touched(majorities.taken, len(rows.keys))), rows.keys):
            flags = rows.is_far[places], (places >= len(rows.now)) & (not self.nearby.is_measured)
            yield places, Copies(rows.user[places].tolist(), rows.records.take(places).records(), witnesses, *flags)

    def records(self, now: Rows, around: Rows, places: Rows) -> list[bytes]:
        """At these places among the rows, which must ascend."""
        own, others = now[places[places < len(now)]], around[places[places >= len(now)] - len(now)]
        return [*self.stack.records(own), *self.outside.located(others).records()]

    def _rows_of(self, numbers: Rows) -> tuple[Rows, Rows]:
        """These users' rows: those that are inside, and those from outside."""
        if not len(numbers):
            return numbers, numbers
        is_theirs = are_touched(numbers, len(self.stack.numbers))
        now = np.flatnonzero(is_theirs.take(self.stack.user) & self.inside)
        return now, np.flatnonzero(is_theirs.take(self.outside.user))

    def _said(self, numbers: Rows) -> _Aliased:
        """Copies may lie on both sides of a rename, so all that surely repeat a message go by its time."""
        now, around, user, said, keys, *_ = self.some(*self._rows_of(numbers))
        if not len(user):
            return _Aliased(now, around, user, said)
        last, count, *_ = RowSummary.joined([self.stack.summary(now), self.outside.summary(around)])
        is_doubtful = (last - said > AGREE_S) | (count <= 2 * self.known.relays)  # or else a right relay saw it
        some = np.flatnonzero(is_doubtful | are_touched(sharing(keys)[0], len(keys)))
        own, others = now[some[some < len(now)]], around[some[some >= len(now)] - len(now)]
        for places, copies in self.copies(self.some(own, others)):
            messages = copies.messages(self.known)
            said[some[places[messages.is_sure]]] = messages.said[messages.of_row[messages.is_sure]]
        return _Aliased(now, around, user, said)

    def _follow_lagging_relays(self, table: NameTable, events: NameEvents) -> None:
        now, around, user, said = self.aliased
        if not (len(user) and len(near := near_events(self.stack.numbering.hashes[user], said, events, self.known))):
            return
        names = list(self.stack.numbers)
        guesses = Guesses(table.reports({names[number] for number in user[near].tolist()}), events, self.known)
        near = near[np.array([names[number] in guesses.names for number in user[near].tolist()])]
        copies = defaultdict[tuple[str, str, float], dict[int, bytes]](dict)
        for place, record in zip(near.tolist(), self.records(now, around, near), strict=True):
            copies[names[user[place]], decode_stub(record).id, said.item(place)][place] = record
        for (name, _, ts), records in copies.items():
            seen = Sightings.of(list(records.values()))
            said[list(records)] = guesses.said(name, ts, zip(seen.mark.tolist(), seen.ts.tolist(), strict=True))

    def _spoken(self, numbers: dict[int, str]) -> Spoken:
        _, _, user, said = self.aliased
        rows = np.isin(user, list(numbers)) & (said >= self.nearby.since) & (said < self.question.end)
        speeches = zip(map(numbers.__getitem__, user[rows].tolist()), said[rows].tolist(), strict=True)
        return Spoken.of(self.nearby.since, speeches)

    def _put_under_people(self, team: Team, with_spells: bool) -> None:
        stack, outside = self.stack, self.outside
        now, around, _, _ = self.aliased
        in_force, places, which, close = self._applying()
        holders = self.aliases.people(in_force, team)
        seats = team.seats_of(stable_hashes([each.name for each in holders]))
        stays = seats == team.seat
        shown = iter(self.aliases.shown(list(compress(holders, stays))))
        people = [next(shown) if here else "" for here in stays]
        spells = first_and_last(which, self.aliased.said[places]) if with_spells else {}
        if with_spells:
            self._note_own_spells(places)
            self.spells.aliased.update(
                (people[n], in_force[n].user, ts) for n in spells if stays[n] for ts in spells[n]
            )
        numbers = stack.numbered(people)  # those who leave share the empty name, which nobody has
        is_now = places < len(now)
        stack.user[now[places[is_now]]] = numbers[which[is_now]]
        outside.user[moved := around[places[~is_now] - len(now)]] = numbers[which[~is_now]]
        outside.is_moved[moved] = True
        for number in np.unique(which[is_now & stays[which]]).tolist():
            self.other_names[people[number]].add(in_force[number].user)

        goes = ~stays[which]
        self.inside[now[places[is_now & goes]]] = False
        going = {
            n: _Arrival(holders[n], in_force[n].user, spell=spells.get(n, ())) for n in {*which[goes].tolist(), *close}
        }
        records = self.records(now, around, places[goes])
        for number, is_inside, record in zip(which[goes].tolist(), is_now[goes].tolist(), records, strict=True):
            (going[number].inside if is_inside else going[number].outside).append(record)
        for number, some in close.items():
            going[number].borderline = some
        self._add_stamps(list(going.values()))
        leaving = defaultdict[int, list[_Arrival]](list)
        for number, each in going.items():
            leaving[int(seats[number])].append(each)
        arrived = msgspec.convert(team.exchange(leaving), list[_Arrival])
        self._take_in(arrived, self.aliases.shown([each.holder for each in arrived]))

    def _note_own_spells(self, linked: Rows) -> None:
        """Of the rows that stay under the name that spoke, which are all but these of the aliased ones."""
        stack, names, is_plain = self.stack, list(self.stack.numbers), self.inside.copy()
        is_plain[self.aliased.now] = False
        plain = first_and_last(stack.user[is_plain], stack.each(lambda part: part.ts)[is_plain])
        self.spells.plain = {names[number]: last for number, (_, last) in plain.items()}
        others = first_and_last(np.delete(self.aliased.user, linked), np.delete(self.aliased.said, linked))
        self.spells.aliased.update((names[number], names[number], ts) for number in others for ts in others[number])

    def _applying(self) -> tuple[list[NameLink], Rows, Rows, dict[int, list[tuple[bytes, float]]]]:
        """Some aliases, the places of the aliased rows that any applies to, and for each the number of that one.

        Last, by such a number, are the records to which that alias would apply if they were 2 s earlier or later,
        or at the late time that their relays gave them.
        """
        now, around, user, said = self.aliased
        times = said + np.array([[0], [-AGREE_S], [AGREE_S]])
        if len(user) and ((stamped := np.append(self.stack.at("ts", now), self.outside.ts(around))) > times[2]).any():
            times = np.vstack([times, np.maximum(stamped, times[2])])
        known, applying = self.aliases.applying(list(self.stack.numbers), np.tile(user, len(times)), times.ravel())
        applying = applying.reshape(times.shape)
        places = np.flatnonzero(applying[0] >= 0)
        used, which = np.unique(applying[0, places], return_inverse=True)
        numbers = {known[place]: number for number, place in enumerate(used.tolist())}
        close, near = (
            defaultdict[int, list[tuple[bytes, float]]](list),
            np.flatnonzero((applying != applying[0]).any(0)),
        )
        for place, record in zip(near.tolist(), self.records(now, around, near), strict=True):
            if NO_RELAY not in Sightings.of_blob(record).mark:
                name, others = decode_stub(record).user, dict(zip(applying[1:, place], times[1:, place], strict=True))
                for other in others.keys() - {applying[0, place]}:
                    alias = known[other] if other >= 0 else NameLink(name, inf, name, inf)
                    close[numbers.setdefault(alias, len(numbers))].append((record, float(others[other])))
        return list(numbers), places, which, close

    def _add_stamps(self, going: list[_Arrival]) -> None:
        wanted = set(stable_hashes(each.name for each in going).tolist()) if self.stamps else set()
        stamps = defaultdict[tuple[int, int], list[Stamp]](list)
        for stamp in self.stamps if wanted else ():
            if stamp.name_hash in wanted:
                stamps[stamp.name_hash, int(stamp.ts)].append(stamp)
        for each in going if stamps else ():
            seconds = {int(decode_stub(record).ts) for record in (*each.inside, *each.outside)}
            each.stamps = [stamp for second in seconds for stamp in stamps.get((stable_hash(each.name), second), ())]

    def _take_in(self, arrived: list[_Arrival], people: list[str]) -> None:
        if not arrived:
            return
        for person, each in zip(people, arrived, strict=True):
            self.stamps += each.stamps
            self.spells.aliased.update((person, each.name, ts) for ts in each.spell)
            if each.inside:
                self.other_names[person].add(each.name)
        numbers = self.stack.numbered(people)
        self.add([r for each in arrived for r in each.inside], np.repeat(numbers, [len(e.inside) for e in arrived]))
        stubs = Stubs.of([record for each in arrived for record in each.outside])
        user = np.repeat(np.arange(len(people), dtype=np.int32), [len(each.outside) for each in arrived])
        self.outside.extend([stubs._replace(names=people, user=user)], is_moved=True)
        self._claim([(people[n], numbers[n], *one) for n, each in enumerate(arrived) for one in each.borderline])

    def add(self, records: list[bytes], people: NDArray[np.int32]) -> Rows:
        """Returns their rows in the stack."""
        if records:
            self.stack.extend([Table.of(records)], people)
            self.inside = np.append(self.inside, np.ones(len(records), np.bool_))
        return np.arange(len(self.inside) - len(records), len(self.inside))

    def _claim(self, close: list[tuple[str, int, bytes, float]]) -> None:
        if not close:
            return
        stubs, people = (
            [decode_stub(record) for _, _, record, _ in close],
            np.array([each[1] for each in close], np.intp),
        )
        wanted = message_keys(people.astype(np.int32), stable_hashes(each.id for each in stubs))
        theirs, own, witnesses = (
            self.some(*self._rows_of(people)),
            defaultdict[int, list[bytes]](list),
            self.witnesses(),
        )
        places = among(theirs.keys, wanted)
        for key, record in zip(theirs.keys[places].tolist(), theirs.records.take(places).records(), strict=True):
            own[key].append(record)
        for key, stub, (person, _, record, said) in zip(wanted.tolist(), stubs, close, strict=True):
            if key in own and (claim := borderline.claim_to(record, said, own[key], witnesses, self.known)):
                self.claims.append(claim)
                self.other_names[person].add(stub.user)

    def drop(self, claims: Sequence[Claim]) -> bool:
        """Lets go of the rows that other people have claimed. Whether there were any."""
        if not claims:
            return False
        stack, outside = self.stack, self.outside
        ids, claimed = np.array([each.id for each in claims], np.uint64), {each.record for each in claims}

        def dropped(rows: Rows, records: list[bytes]) -> Rows:
            return rows[np.array([borderline.hash_of(each) in claimed for each in records], np.bool_)]

        now, around = among(stack.each(lambda part: part.id), ids), among(outside.id, ids)
        now, around = dropped(now, stack.records(now)), dropped(around, outside.located(around).records())
        self.inside[now], outside.user[around] = False, stack.numbers[""]
        return bool(len(now) or len(around))
