"""Which saved records are copies of one message, and which of those counts.

Copies share a person, an id, a room and a text. A relay may also cut a text short or restyle it, but so may an edit,
so such texts are copies only if their times agree. The earliest copy decides which range a message is in, unless it
bears the time of a slow clock.
"""

import re
from collections.abc import Callable
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts
from shoal.identity.clocks import AGREE_S, ClockErrors, all_errors, matches
from shoal.records.keywords import keywords
from shoal.records.record import Message, decode_message, fold, mixed
from shoal.records.table import Stack

MOST_LONGER = 8  # texts tried as the whole of one that may be cut, so that one id on everything stays cheap
_UNSEEN = re.compile(r"\x03[0-9]{0,2}(,[0-9]{1,2})?|\x04[0-9a-fA-F]{6}|\x1b\[[0-9;]*m|[\x00-\x08\x0e-\x1f]")
_CUT_MARKS = " .…\ufffd[]()"  # the replacement character is what a cut inside a character leaves

Rows = NDArray[np.intp]


class Copies(NamedTuple):
    """`spare` are the range's rows that do not count. Some messages lose every row, to the `prevailing` outside it.

    `counted_earlier` of those messages belong before the range.
    """

    spare: Rows
    counted_earlier: int
    prevailing: Rows


def message_keys(user: NDArray[np.int32], id_: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Equal for copies, and seldom otherwise."""
    return id_ + user.view(np.uint32)


def copies_among(stack: Stack, inside: NDArray[np.bool_], nearby: NDArray[np.bool_], clocks: ClockErrors) -> Copies:
    """`inside` marks the rows of the range, and `nearby` those around it that take part."""
    keys = message_keys(stack.user, stack.each(lambda part: part.id))
    rows = _repeated(keys)
    rows = rows[inside[rows] | nearby[rows]]
    rows, twins = _without_twins(stack, rows, inside, keys)
    if not len(rows):
        return Copies(twins, 0, rows)
    errors, ts = all_errors(clocks), stack.at("ts", rows)
    under_id = mixed(mixed(keys[rows]) + stack.at("room", rows)) + mixed(stack.user[rows].astype(np.uint64))
    text = _wordings(stack, rows, under_id)
    order = np.lexsort((ts, text, under_id))
    rows, ts = rows[order], ts[order]
    message, is_cut = _messages(stack, rows, under_id[order], text[order], np.unique(np.abs(errors)))
    if (np.diff(message) < 0).any() or (np.diff(ts)[~firsts(message)[1:]] < 0).any():
        order = np.lexsort((ts, message))
        rows, ts, message, is_cut = rows[order], ts[order], message[order], is_cut[order]

    deciding = _first_on_time(message, ts, np.unique(-errors[errors < 0]))
    own, is_inside = deciding[message], inside[rows]
    eligible = np.flatnonzero(is_inside & is_inside[own] & (ts >= ts[own]) & (ts <= ts[own] + AGREE_S))
    counting = _fullest(stack, rows[eligible], message[eligible], ts[eligible], is_cut[eligible])

    lost = ~is_inside[deciding] & (np.bincount(message[is_inside], minlength=len(deciding)) > 0)
    earlier = distinct(message[is_inside & ~is_inside[own] & (ts > ts[own])])
    spare = is_inside.copy()
    spare[eligible[counting]] = False
    return Copies(np.concatenate([twins, rows[spare]]), len(earlier), rows[~is_inside & lost[message]])


def _without_twins(stack: Stack, rows: Rows, inside: NDArray[np.bool_], keys: NDArray[np.uint64]) -> tuple[Rows, Rows]:
    """The rows that still have a rival, and those of the range that repeat another byte for byte.

    After a relay's backlog, nearly every copy is such a twin, and needs none of the other rules.
    """
    own = np.flatnonzero(inside[rows])
    hashes = np.fromiter(map(xxhash.xxh3_64_intdigest, stack.each_record(rows[own])), np.uint64, len(own))
    order, ordered = in_order(hashes + keys[rows[own]])
    twins = own[order[~firsts(ordered)]]
    rest = np.delete(rows, twins)
    return rest[_repeated(keys[rest])], rows[twins]


def _wordings(stack: Stack, rows: Rows, under_id: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """A hash for each of these ascending rows. Under one id, it is the same for texts that read the same.

    Python's own hash is keyed, so nobody can make two texts collide. It differs between processes, and never travels.
    """

    def hashes(rows: Rows, reading: Callable[[str], str]) -> NDArray[np.uint64]:
        texts = map(attrgetter("text"), map(decode_message, stack.each_record(rows)))
        return np.fromiter(map(hash, map(reading, texts)), np.int64, len(rows)).view(np.uint64)

    text = hashes(rows, str)
    _, first, of_row = np.unique(mixed(text) + under_id, return_index=True, return_inverse=True)
    rivals = np.sort(first[_repeated(under_id[first])])
    text[rivals] = hashes(rows[rivals], _as_read)
    return np.asarray(text[first][of_row])


def _as_read(text: str) -> str:
    """Without colour, spacing or case. The keywords keep the case of a link's path, where it matters."""
    return "\0".join((fold(_seen(text)), *keywords(text)))


def _seen(text: str) -> str:
    return " ".join(_UNSEEN.sub("", text).split())


def _messages(
    stack: Stack, rows: Rows, under_id: NDArray[np.uint64], text: NDArray[np.uint64], errors: NDArray[np.float64]
) -> tuple[Rows, NDArray[np.bool_]]:
    """For each sorted row, its message's number, and whether its text was cut short.

    `under_id` is a hash of the row's person, id and room.
    """
    new_id = firsts(under_id)
    new_text = new_id | firsts(text)
    wording, ids = np.cumsum(new_text, dtype=np.intp) - 1, np.cumsum(new_id, dtype=np.intp)[new_text]
    whole, rivals = np.arange(len(ids)), np.flatnonzero(np.bincount(ids)[ids] > 1)
    messages = list(map(decode_message, _records(stack, rows[new_text][rivals])))
    wholes = _wholes(messages, ids[rivals], errors)
    is_cut = np.zeros(len(ids), np.bool_)
    is_cut[rivals] = wholes != np.arange(len(rivals))
    whole[rivals] = rivals[_restyled(messages, ids[rivals], errors)[wholes]]
    return (np.cumsum(whole == np.arange(len(whole))) - 1)[whole[wording]], is_cut[wording]


def _wholes(messages: list[Message], under_id: Rows, errors: NDArray[np.float64]) -> Rows:
    """For each message, the place of the one that it was cut from, or else its own."""
    texts = [_seen(each.text).rstrip(_CUT_MARKS) for each in messages]
    ordered = sorted(zip(under_id.tolist(), texts, [each.text for each in messages], range(len(texts)), strict=True))
    pairs = []
    for at, (id_, text, _, place) in enumerate(ordered):
        for other_id, longer, _, other in ordered[at + 1 : at + 1 + MOST_LONGER]:
            if other_id != id_ or not longer.startswith(text):
                break
            pairs.append((place, other))
    return _joined(messages, pairs, errors)


def _restyled(messages: list[Message], under_id: Rows, errors: NDArray[np.float64]) -> Rows:
    """For each message, the place of one that has its keywords in another style, or else its own."""
    spelt = [keywords(each.text) for each in messages]
    keys = ([each.ts for each in messages], [each.text for each in messages], range(len(messages)))
    ordered = sorted(zip(under_id.tolist(), spelt, *keys, strict=True))
    pairs = [(one[-1], other[-1]) for one, other in pairwise(ordered) if one[1] and one[:2] == other[:2]]
    return _joined(messages, pairs, errors)


def _joined(messages: list[Message], pairs: list[tuple[int, int]], errors: NDArray[np.float64]) -> Rows:
    """Each message's place, once the first of each pair has joined the second, from the last pair back.

    A pair at different times is an edit and stays apart, unless a wrong clock accounts for the difference.
    """
    gaps = np.array([abs(messages[one].ts - messages[other].ts) for one, other in pairs], np.float64)
    places = np.arange(len(messages))
    for pair in np.flatnonzero((gaps <= AGREE_S) | matches(gaps, errors))[::-1].tolist():
        one, other = pairs[pair]
        places[one] = places[other]
    return places


def _first_on_time(message: Rows, ts: NDArray[np.float64], lags: NDArray[np.float64]) -> Rows:
    """Of each message's sorted rows, the first after the last gap that a slow clock accounts for."""
    starts, gaps = firsts(message), np.diff(ts, prepend=0.0)
    candidates = np.flatnonzero(starts | ((gaps > AGREE_S) & matches(gaps, lags)))
    return np.compress(np.append(starts[candidates[1:]], True), candidates)


def _fullest(stack: Stack, rows: Rows, message: Rows, ts: NDArray[np.float64], is_cut: NDArray[np.bool_]) -> Rows:
    """The place of each message's best row: whole before cut, then the earliest, then by `_preference`."""
    order = np.argsort(2 * message + is_cut, kind="stable")  # they come by message and time
    starts = firsts(message[order])
    best, of_row = order[starts], np.cumsum(starts) - 1
    tied = ~starts & (ts[order] == ts[best][of_row]) & (is_cut[order] == is_cut[best][of_row])
    numbers, rivals = of_row[tied], order[tied]
    records = np.empty(len(rows), object)
    read = distinct(np.concatenate([rivals, best[numbers]]))
    records[read] = np.fromiter(_records(stack, rows[read]), object)
    differs = records[rivals] != records[best[numbers]]
    for number, rival in zip(numbers[differs].tolist(), rivals[differs].tolist(), strict=True):
        if _preference(records[rival]) < _preference(records[best[number]]):
            best[number] = rival
    return best


def _preference(record: bytes) -> tuple[bool, str, str, str, int]:
    message = decode_message(record)
    return not message.nick, message.text, message.user, message.nick, len(record)


def _records(stack: Stack, rows: Rows) -> list[bytes]:
    """Of rows in any order."""
    ascending, places = np.unique(rows, return_inverse=True)
    return list(map(stack.records(ascending).__getitem__, places.tolist()))


def _repeated(keys: NDArray[np.uint64]) -> Rows:
    ordered = np.sort(keys)
    return roughly_among(keys, ordered[1:][ordered[1:] == ordered[:-1]])


def roughly_among(keys: NDArray[np.uint64], wanted: NDArray[np.uint64]) -> Rows:
    """The places of the keys that are wanted, and of a few others that end in the same bits."""
    low_bits = (1 << min(64 * len(wanted), 8 * len(keys)).bit_length()) - 1
    marked = np.zeros(low_bits + 1, np.bool_)
    marked[wanted.view(np.int64) & low_bits] = True
    return np.flatnonzero(marked[keys.view(np.int64) & low_bits])
