"""Sorts saved rows into messages, and gives each its time (rule 3) and the row that has its whole text.

Texts that read the same are copies, and edits.py decides about the others. A message's time goes by the lower median
of its relays, of which wrong clocks abstain unless nobody else saw it. It is that of the earliest whole copy within 2 s
of the median, or else of the earliest cut one. Sightings that name no relay are one voter between them.
If only wrong clocks saw it, an error that no lag explains is taken off.

Most rows need none of this: they are alone under their id, and their relays agree.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts, runs
from shoal.identity import older, texts, twins
from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.edits import Altered, Sighting, Sorted
from shoal.identity.votes import Votes
from shoal.native import counting
from shoal.records.marks import NO_RELAY
from shoal.records.record import Message, decode_message
from shoal.records.sightings import Sightings, is_old
from shoal.records.stamps import Witnesses

Rows = NDArray[np.intp]
DECODED_AT_ONCE = 50_000  # a decoded copy takes several times the memory that its lane was charged for it


class Messages(NamedTuple):
    """Each has the `row` with its whole text, its `ts`, and the earliest time at which right clocks have it `said`.

    It is `joined` if it took in a text that may have been an edit, `repeated` if one relay gave it two times, and
    `disputed` if any gave it another than its own.
    For each of the rows, `of_row` has its message or -1, and `is_sure` that the row is not the same thing said again.
    `ts` has had the `correction` taken off. `copies` pairs messages with the rows that have any of their sightings.
    """

    row: Rows
    ts: NDArray[np.float64]
    said: NDArray[np.float64]
    is_joined: NDArray[np.bool_]
    is_repeated: NDArray[np.bool_]
    is_disputed: NDArray[np.bool_]
    of_row: Rows
    is_sure: NDArray[np.bool_]
    copies: tuple[Rows, Rows]
    correction: NDArray[np.float64]


class _Related(NamedTuple):
    """Texts of which some may be altered copies, with their numbers and where their sightings are."""

    altered: Altered
    numbers: list[int]
    places: list[slice]


class Copies:
    """The sightings in some rows, which must include all those that share a person, id and room with any.

    Rows that are `far` lie beyond the horizon, and take part only as rule 5 allows. Their clocks are measured by
    other ranges, which may not have been made yet. The same goes for any other rows that are `unmeasured`.
    """

    def __init__(
        self,
        user: Sequence[int],
        records: Sequence[bytes],
        witnesses: Witnesses,
        is_far: NDArray[np.bool_],
        is_unmeasured: NDArray[np.bool_] | bool = False,
    ) -> None:
        messages, self._rows = list(map(decode_message, records)), len(records)
        text, rivals = _numbered(user, messages)
        row, mark, ts, is_partial = _sightings(records, messages, witnesses)
        order = np.argsort(ts)
        order = order[twins.taking_part(text, is_far, row, mark, is_partial)[row[order]]]
        order = order[_grouping(text[row[order]])]
        self._row, self._mark, self._ts, self._is_partial = row[order], mark[order], ts[order], is_partial[order]
        self._text, self._is_unmeasured = text[self._row], (is_far | is_unmeasured)[self._row]
        self._rank = _ranks(messages, text, rivals)
        self._related, self._by_relays = list[_Related](), self._text.copy()
        self._message, self._is_whole = self._text.copy(), np.ones(len(self._text), np.bool_)
        self._has_vote = (self._mark != NO_RELAY) & ~self._is_partial
        bounds = np.searchsorted(self._text, np.arange(self._rows + 1)).tolist()
        for some in rivals:
            self._relate(
                {number: wording for number, wording in some.items() if bounds[number] < bounds[number + 1]}, bounds
            )
        self._has_joins = bool(self._related) or not np.array_equal(self._by_relays, self._text)

    def _relate(self, wordings: dict[int, texts.Wording], bounds: list[int]) -> None:
        """Most such texts are plainly edits or plainly copies, whatever the clocks. Those need no second look."""
        places = [slice(bounds[number], bounds[number + 1]) for number in wordings]
        if not (kin := texts.Kin.among(list(wordings.values()), [self._ts.item(each.start) for each in places])):
            return
        marks = [self._mark[each].tolist() for each in places]
        spread = max(self._ts.item(each.stop - 1) for each in places) - min(self._ts.item(e.start) for e in places)
        is_plain = spread <= AGREE_S and len(set().union(*marks)) == sum(map(len, marks))
        taken = [slice(each.start, each.start + 1) for each in places] if is_plain else places
        columns = self._ts, self._mark, self._is_partial, self._is_unmeasured
        sightings = [list(map(Sighting, *(column[each].tolist() for column in columns))) for each in taken]
        related = _Related(Altered(kin, sightings), list(wordings), places)
        _apply(found := related.altered.by_relays_alone(), related, self._by_relays)
        for place in found.had_choice:
            self._has_vote[places[place]] = False
        if is_plain:
            _apply(found, related, self._message, self._is_whole)
        elif any(NO_RELAY in own for own in marks) or any(own[0] != place for place, own in enumerate(found.homes)):
            self._related.append(related)

    def votes(self) -> Votes:
        """The times that named relays gave to each message that several saw, and none of them twice.

        A text that may have been cut from either a message or its edit shows no clock.
        """
        named = np.flatnonzero(self._has_vote)
        named = named[self._in_order(self._by_relays[named], named)]
        message, ts = self._by_relays[named], self._ts[named]
        first = _first_of_each(message, self._mark[named])
        is_odd = np.zeros(self._rows, np.bool_)
        is_odd[message[ts - ts[first] > AGREE_S]] = True
        is_first = first == np.arange(len(first))
        is_odd |= np.bincount(message[is_first], minlength=self._rows) < 2
        kept = named[is_first & ~is_odd[message]]
        return Votes(self._by_relays[kept], self._mark[kept], self._ts[kept], self._text[kept])

    def leads(self) -> list[older.EarlySighting]:
        """Each text's first sighting, if that has no stamp and so no vote, and another relay's came much later."""
        first = np.flatnonzero(firsts(self._text)[:-1] & ~firsts(self._text)[1:])
        mark, error = self._mark[first], self._ts[first] - self._ts[first + 1]
        leads = self._is_partial[first] & (mark != NO_RELAY) & (mark != self._mark[first + 1]) & (error < -AGREE_S)
        columns = mark, self._mark[first + 1], self._ts[first], error
        return list(map(older.EarlySighting, *(column[leads].tolist() for column in columns)))

    def may_have_copies(self, among: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Whether each row would share a message with one of these, if no clock were trusted."""
        is_with_them = np.bincount(self._by_relays, among[self._row], self._rows) > 0
        return np.bincount(self._row, is_with_them[self._by_relays], self._rows) > 0

    def _in_order(self, message: Rows, places: Rows) -> Rows:
        """By message and then time. Sightings are in that order already, unless texts were joined."""
        if not self._has_joins:
            return np.arange(len(places))
        order = np.argsort(self._ts[places])
        return order[_grouping(message[order])]

    def messages(self, known: KnownClocks) -> Messages:
        message, is_whole = self._message.copy(), self._is_whole.copy()
        for related in self._related:
            _apply(related.altered.by_clocks(known), related, message, is_whole)
        order = self._in_order(message, np.arange(len(message)))
        is_joined = (message != self._text)[order]
        message = np.cumsum(firsts(message[order])) - 1
        row, mark, ts, is_partial = self._row[order], self._mark[order], self._ts[order], self._is_partial[order]
        errors = _errors(message, mark, ts, is_partial, known)
        first = _first_of_each(message, mark)
        is_voter = np.bincount(first, ~is_partial, len(first))[first] > 0  # a relay may have an older record too
        median, lone = _medians(message, np.where(is_voter, mark, NO_RELAY), ts, errors)
        error, correction = np.zeros((2, len(median)))
        error[message[lone]] = errors[lone]
        correction[message[lone]] = known.corrections(mark[lone], ts[lone]) * ~is_partial[lone]

        is_whole, is_in_time, rank = is_whole[order], np.abs(ts - median[message]) <= AGREE_S, self._rank[row]
        timing = _earliest(message, ts, rank, is_in_time & is_whole, is_in_time)
        wording = _earliest(message, ts, rank, is_in_time & is_whole, is_whole, ~is_joined)
        is_again = (ts - ts[first] > AGREE_S) & (mark != NO_RELAY)
        is_anothers = (mark != NO_RELAY) & (np.bincount(first, is_in_time, len(first))[first] == 0)

        of_row, is_sure = np.full(self._rows, -1), np.zeros(self._rows, np.bool_)
        earliest = np.full(self._rows, np.inf)
        np.minimum.at(earliest, row, ts)
        of_row[row[ts == earliest[row]]] = message[ts == earliest[row]]
        is_sure[row[is_in_time | is_anothers | ~np.isnan(errors)]] = True
        joined, again, disputed = (np.bincount(message, e, len(median)) > 0 for e in (is_joined, is_again, ~is_in_time))
        times = ts[timing] - correction, ts[_earliest(message, ts, rank, is_in_time)] - error
        return Messages(row[wording], *times, joined, again, disputed, of_row, is_sure, (message, row), correction)


def _ranks(messages: Sequence[Message], text: Rows, rivals: list[dict[int, texts.Wording]]) -> Rows:
    """By preference, and then place. Only rows under one id are ever compared, and nearly all of those are alike."""
    pairs = ((number, each, messages[number]) for number, each in zip(text.tolist(), messages, strict=True))
    unlike = [number for number, a, b in pairs if a.shown != b.shown or a.text != b.text or a.user != b.user]
    unlike += (number for some in rivals for number in some)
    rows, rank = np.flatnonzero(np.isin(text, unlike)).tolist(), np.arange(len(text))
    rank[sorted(rows, key=lambda at: _preference(messages[at]))] = np.arange(len(rows))
    return rank


def _preference(each: Message) -> tuple[bool, str, str, str, str, int, str]:
    """Between copies of one time. Of those that differ only in their facts, it is the one with the most."""
    return not each.nick, each.text, each.user, each.nick, each.sent_as, -len(each.shown), each.shown


def _numbered(user: Sequence[int], messages: Sequence[Message]) -> tuple[Rows, list[dict[int, texts.Wording]]]:
    """A number for each row's text under its person, id and room, and the texts that share those with another.

    Texts that read the same have one number, which is that of a row.
    """
    numbers, under_id = dict[tuple[int, str, str, str], int](), defaultdict[tuple[int, str, str], list[int]](list)
    keys = ((person, each.id, each.room, each.text) for person, each in zip(user, messages, strict=True))
    text = np.fromiter((numbers.setdefault(key, row) for row, key in enumerate(keys)), np.intp, len(messages))
    for key, number in numbers.items():
        under_id[key[:3]].append(number)
    same, rivals = np.arange(len(messages)), list[dict[int, texts.Wording]]()
    for some in (each for each in under_id.values() if len(each) > 1):
        as_read, wordings = dict[str, int](), dict[int, texts.Wording]()
        for number in sorted(some, key=lambda each: messages[each].text):
            wording = texts.Wording.of(messages[number].text)
            same[number] = first = as_read.setdefault(wording.as_read, number)
            wordings.setdefault(first, wording)
        rivals += [wordings] * (len(wordings) > 1)
    return same[text], rivals


def _sightings(
    records: Sequence[bytes], messages: Sequence[Message], witnesses: Witnesses
) -> tuple[Rows, NDArray[np.uint32], NDArray[np.float64], NDArray[np.bool_]]:
    """Each one's row, mark and time, and whether it is partial."""
    saved, is_new = Sightings.of(records), ~np.fromiter(map(is_old, records), np.bool_, len(records))
    row, old = saved.owner, np.flatnonzero(~is_new)
    places, mark, ts, is_partial = older.sightings_of(
        [messages[each] for each in old.tolist()], saved.mark[saved.starts[old]], witnesses
    )
    kept = is_new[row]
    is_partial = np.append(np.zeros(np.count_nonzero(kept), np.bool_), is_partial)
    return (
        np.append(row[kept], old[places]),
        np.append(saved.mark[kept], mark),
        np.append(saved.ts[kept], ts),
        is_partial,
    )


def _apply(found: Sorted, related: _Related, message: Rows, is_whole: NDArray[np.bool_] | None = None) -> None:
    for places, homes, has_it_whole in zip(related.places, found.homes, found.is_whole, strict=True):
        message[places] = [related.numbers[home] for home in homes]
        if is_whole is not None:
            is_whole[places] = has_it_whole


def _grouping(numbers: Array) -> Rows:
    """A stable order of numbers below 2**32. It is far quicker than a stable argsort."""
    packed = numbers.astype(np.uint64) << np.uint64(32) | np.arange(len(numbers), dtype=np.uint64)
    return np.asarray(np.sort(packed) & np.uint64(2**32 - 1), np.intp)


def _first_of_each(message: Rows, mark: Array) -> Rows:
    """For each sighting, the place of its relay's first of the same message. They are by message and then time."""
    order, first = _grouping(mark), np.empty(len(mark), np.intp)
    is_first = firsts(mark[order]) | firsts(message[order])
    first[order] = order[is_first][np.cumsum(is_first) - 1]
    return first


def _errors(
    message: Rows, mark: NDArray[np.uint32], ts: NDArray[np.float64], is_partial: NDArray[np.bool_], known: KnownClocks
) -> NDArray[np.float64]:
    """How far ahead each sighting is taken to be, or NaN if its clock was right."""
    errors = known.errors(mark, ts)
    if known and (is_unmarked := is_partial & (mark == NO_RELAY)).any():
        starts, lengths = runs(message)
        is_doubtful = (ts[starts + lengths - 1] - ts[starts] > AGREE_S) & np.logical_or.reduceat(is_unmarked, starts)
        for own in map(slice, starts[is_doubtful].tolist(), (starts + lengths)[is_doubtful].tolist()):
            seen = ts[own].tolist(), is_unmarked[own].tolist()
            errors[own] = older.errors_by_gaps(*seen, errors[own].tolist(), known)
    return errors


def _medians(
    message: Rows, voter: Array, ts: NDArray[np.float64], errors: NDArray[np.float64]
) -> tuple[NDArray[np.float64], Rows]:
    """Each message's. If only wrong clocks saw one, it goes by the least wrong, and the places of those come second.

    A fast clock cannot make a message too early, so it votes where it has the earliest time.
    """
    starts, is_right = np.flatnonzero(firsts(message)), np.isnan(errors)
    median = np.full(len(starts), np.nan)
    is_slow, has_right = errors < 0, np.logical_or.reduceat(is_right, starts)[message]
    voting = np.flatnonzero(is_right | (has_right & ~is_slow & (ts - ts[starts][message] <= AGREE_S)))
    voting = voting[_first_of_each(message[voting], voter[voting]) == np.arange(len(voting))]
    first, lengths = runs(message[voting])
    median[message[voting[first]]] = ts[voting[first + (lengths - 1) // 2]]

    wrong, badness = np.flatnonzero(~has_right), np.abs(errors) * np.logical_or.reduceat(is_slow, starts)[message]
    wrong = wrong[np.lexsort((errors[wrong], ts[wrong], badness[wrong], message[wrong]))]
    wrong = wrong[firsts(message[wrong])]
    median[message[wrong]] = ts[wrong]
    return median, wrong


def _earliest(message: Rows, ts: NDArray[np.float64], rank: Array, *choices: NDArray[np.bool_]) -> Rows:
    """For each message, the place of its earliest sighting in the first of the choices that has any."""
    chosen = np.full(message[-1] + 1 if len(message) else 0, -1)
    for choice in choices:
        places = np.flatnonzero(choice & (chosen < 0)[message])
        is_first = firsts(message[places])
        places = places[ts[places] == ts[places[is_first]][np.cumsum(is_first) - 1]]
        least = np.full(len(chosen), np.iinfo(np.int64).max)
        np.minimum.at(least, message[places], rank[places])
        places = places[rank[places] == least[message[places]]]
        chosen[message[places]] = places
    return chosen


def message_keys(user: NDArray[np.int32], id_: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Equal for copies, and seldom otherwise."""
    return id_ + user.view(np.uint32)


def in_turns(rows: Rows, keys: NDArray[np.uint64]) -> Iterator[Rows]:
    """A few of the rows at a time, in their order. Those with one key come together, in the turn of their first.

    So a turn's records are mostly neighbours, which matters where they are compressed in blocks.
    """
    if len(rows) <= DECODED_AT_ONCE:
        return iter([rows] if len(rows) else [])
    _, first, key = np.unique(keys[rows], return_index=True, return_inverse=True)
    sizes = np.bincount(leader := first[key])
    turn_of = (np.cumsum(sizes) - sizes)[leader] // DECODED_AT_ONCE
    return (rows[turn_of == turn] for turn in distinct(turn_of))


def sharing(keys: NDArray[np.uint64]) -> tuple[Rows, NDArray[np.bool_]]:
    """The places of the keys that occur twice, with equal ones together, and whether each is the first of those."""
    places = np.empty(len(keys), np.intp)
    places = places[: counting.maybe_repeated(keys, places)]
    order, ordered = in_order(keys[places])
    is_first = firsts(ordered)
    is_shared = ~(is_first & np.append(is_first[1:], True))
    return places[order[is_shared]], is_first[is_shared]


def are_touched(numbers: Rows, size: int) -> NDArray[np.bool_]:
    """For each number below `size`, whether it is one of these."""
    (is_touched := np.zeros(size, np.bool_))[numbers] = True
    return is_touched


def among(keys: NDArray[np.uint64], wanted: NDArray[np.uint64]) -> Rows:
    """The places of the keys that are wanted. Their last bits rule most out, which is far quicker than a search."""
    low_bits = (1 << min(64 * len(wanted), 8 * len(keys)).bit_length()) - 1
    marked = np.zeros(low_bits + 1, np.bool_)
    marked[wanted.view(np.int64) & low_bits] = True
    likely = np.flatnonzero(marked[keys.view(np.int64) & low_bits])
    if len(wanted) > 8 * len(likely):
        wanted = wanted[among(wanted >> np.uint64(32), keys[likely] >> np.uint64(32))] if len(likely) else wanted[:0]
    return likely[np.isin(keys[likely], wanted)]
