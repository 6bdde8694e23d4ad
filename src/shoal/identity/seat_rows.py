"""Rule 4: puts one seat's rows under their people, and moves each to the seat of the name that its person began under.

A name is resolved at its message's time. If only wrong clocks saw the message, their error is taken off first.
"""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from math import inf
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import distinct
from shoal.collectives.team import Team
from shoal.identity import borderline
from shoal.identity.aliases import Aliases
from shoal.identity.borderline import Claim
from shoal.identity.chains import Exchange, Holder, LastWord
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

    name: str
    inside: list[bytes] = []
    outside: list[bytes] = []
    borderline: list[tuple[bytes, float]] = []
    stamps: list[Stamp] = []
    spell: tuple[float, ...] = ()


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(_Arrival).decode


class Agreement(NamedTuple):
    """Something that the seats agree on once each has its people's rows, in the round that shows that they have.

    A seat's part is asked for again if more rows come after all. `begin` has the seat before any row has moved.
    """

    part_of: Callable[["SeatRows"], Any]
    merge: Callable[[list[Any]], Any]
    exchange: Exchange
    begin: Callable[["SeatRows"], None] = lambda _: None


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
    It has `spells` only if it is made `with_spells`. What came of an `agreement` is `agreed`.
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
        agreement: Agreement | None = None,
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
        go_by_speech = events.go_by_speech(Lifetime.of(life), -inf, whole.end)
        contested = {number: names[number] for number in among(hashes, events.name[go_by_speech]).tolist()}
        self.spoken = self._spoken(contested)
        self.aliases = Aliases(history, life, whole.end, whole.spoken or self.spoken)
        self.spells = Spells()
        self._links, self._places, self._which, self._close = self._applying()
        self._spells = first_and_last(self._which, self.aliased.said[self._places]) if with_spells else {}
        if with_spells:
            self._note_own_spells(self._places)
        self._borderline, self._claimed_as = list[tuple[str, int, bytes, float]](), list[tuple[str, str]]()
        self.agreed = self._put_under_people(team, agreement)
        for person, name in self._claimed_as:
            self.other_names[person].add(name)

    def copy(self) -> "SeatRows":
        """For counting, which adds rows and names and takes rows out. This one stays as it is."""
        other = copy.copy(self)
        other.stack, other.inside, other.spells = self.stack.copy(), self.inside.copy(), copy.copy(self.spells)
        other.other_names = defaultdict(set, {person: set(names) for person, names in self.other_names.items()})
        return other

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

    def _put_under_people(self, team: Team, agreement: Agreement | None) -> Any:
        walks, part = self.aliases.carriers(self._links, team, self._send_off), list[Any]()

        def settle() -> bool:
            own, others = walks.delivered()
            if own or others:
                self._keep(own)
                self._take_in([_decode(load) for _, load in others], self.aliases.shown([each for each, _ in others]))
                self._claim(self._borderline)
            return bool(own or others)

        if not agreement:
            walks.run()
            settle()
            return None

        def say() -> Any:
            if settle() or not part:
                part[:] = [agreement.part_of(self)]
            return part[0]

        agreement.begin(self)
        return walks.run(LastWord(say, agreement.merge, agreement.exchange))

    def _renumber(self, people: dict[int, str]) -> tuple[Rows, Rows, NDArray[np.bool_]]:
        """Puts the rows of these links under these people. Returns their places, their links, and which are inside."""
        now, around, _, _ = self.aliased
        numbers = np.full(len(self._links), -1, np.int32)
        numbers[list(people)] = self.stack.numbered(list(people.values()))
        places, which = (each[numbers[self._which] >= 0] for each in (self._places, self._which))
        is_now = places < len(now)
        self.stack.user[now[places[is_now]]] = numbers[which[is_now]]
        self.outside.user[moved := around[places[~is_now] - len(now)]] = numbers[which[~is_now]]
        self.outside.is_moved[moved] = True
        return places, which, is_now

    def _keep(self, holders: dict[int, Holder]) -> None:
        """The people of these links are this seat's."""
        people = dict(zip(holders, self.aliases.shown(list(holders.values())), strict=True))
        _, which, is_now = self._renumber(people)
        for link in distinct(which[is_now]).tolist():
            self.other_names[people[link]].add(self._links[link].user)
        for link, person in people.items():
            self.spells.aliased.update((person, self._links[link].user, ts) for ts in self._spells.get(link, ()))
            self._borderline += [(person, self.stack.numbers[person], *each) for each in self._close.get(link, ())]

    def _send_off(self, links: list[int]) -> list[bytes]:
        """A load for each link. It is the same in whatever order the rows were read."""
        now, around, _, _ = self.aliased
        places, which, is_now = self._renumber(dict.fromkeys(links, ""))  # nobody has the empty name
        self.inside[now[places[is_now]]] = False
        going = {
            n: _Arrival(self._links[n].user, borderline=sorted(self._close.get(n, ())), spell=self._spells.get(n, ()))
            for n in links
        }
        records = self.records(now, around, places)
        for record, link, is_inside in sorted(zip(records, which.tolist(), is_now.tolist(), strict=True)):
            (going[link].inside if is_inside else going[link].outside).append(record)
        self._add_stamps(list(going.values()))
        return list(map(_encode, going.values()))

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
            theirs = (stamp for second in seconds for stamp in stamps.get((stable_hash(each.name), second), ()))
            each.stamps = sorted(theirs, key=_encode)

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
        self._borderline += [(people[n], numbers[n], *one) for n, each in enumerate(arrived) for one in each.borderline]

    def add(self, records: list[bytes], people: NDArray[np.int32]) -> Rows:
        """Returns their rows in the stack."""
        if records:
            self.stack.extend([Table.of(records)], people)
            self.inside = np.append(self.inside, np.ones(len(records), np.bool_))
        return np.arange(len(self.inside) - len(records), len(self.inside))

    def _claim(self, close: list[tuple[str, int, bytes, float]]) -> None:
        self.claims, self._claimed_as = [], []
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
                self._claimed_as.append((person, stub.user))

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
