"""Random input for the native loops of the analysis, with every answer checked against plain Python."""

import contextlib
import math
from collections import Counter, defaultdict
from itertools import groupby
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.arrays.keyed_counts import Counts
from shoal.collectives import codec
from shoal.collectives.notices import KeyLayout
from shoal.detector.chance import largest_means
from shoal.detector.confirm.match import ID_BITS, LONGEST_ODDS, Matcher, id_of
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.index.bins import Bins
from shoal.detector.index.tokens import MESSAGE_BITS, WORD_BITS, Index
from shoal.detector.screen import cells, marks, phrases
from shoal.detector.screen.cells import Own
from shoal.detector.screen.marks import FEWEST_USERS, HABIT_CHANCE, Mark, Role, notices, places
from shoal.native import merging, numbers, spans
from tests.native.cosines import check_cosines
from tests.native.plain_marks import plain_marks
from tests.native.postings import check_postings
from tests.native.timing import check_ticks


def some_numbers(rng):
    size = int(rng.choice([0, 1, 2, 300, 1000]))
    numbers = rng.integers(0, 2**64, size, np.uint64) >> rng.integers(rng.integers(64), 64, size, np.uint64)
    numbers[rng.random(size) < rng.choice([0, 0.1])] = 2**64 - 1
    return numbers << np.uint64(rng.choice([0, 0, 9, 63])) | np.uint64(rng.choice([0, 0, 5]))


def check_numbers(rng):
    array = some_numbers(rng).astype(rng.choice(["u1", "i1", "u2", "i4", "u4", "i8", "u8"]))
    array = np.tile(array * (rng.random(len(array)) < rng.choice([0, 0.1, 0.25, 1, 1])), rng.choice([1, 1, 17]))
    for variant in array, np.sort(array):
        assert codec.decode(codec.encode(variant)).tobytes() == variant.tobytes()
        packed = bytearray(numbers.pack(variant, variant.itemsize) + b"\0")
        packed[rng.integers(min(len(packed), rng.choice([30, 9999])))] = rng.integers(256)
        with contextlib.suppress(ValueError):
            numbers.unpack(bytes(packed[: rng.choice([-1, -2, 20])]), np.empty_like(variant), variant.itemsize)


def check_merging(rng):
    runs = [np.sort(some_numbers(rng)) for _ in range(rng.choice([1, 2, 5, 33]))]
    keys, ends = np.concatenate(runs), np.cumsum(list(map(len, runs)))
    distinct, place = np.empty_like(keys), np.empty(len(keys), np.int32)
    count = merging.merge(keys, ends, distinct, place)
    assert distinct[:count].tolist() == sorted(set(keys.tolist()))
    assert (distinct[place] == keys).all()
    with contextlib.suppress(ValueError):
        merging.merge(rng.permutation(keys), ends + rng.integers(-1, 2, len(ends)), distinct, place)


def some_index(rng):
    size, users = int(rng.choice([1, 10, 300, 900, 2500], p=[0.3, 0.3, 0.2, 0.15, 0.05])), int(rng.choice([1, 5, 100]))
    user, room, bin_ = np.array(sorted(rng.integers(0, [users, 4, 3], (size, 3)).tolist())).T
    said = np.argwhere(rng.random((12, size)) < rng.random((12, 1)) ** 3).astype(np.uint64)
    words, activity = np.unique(said[:, 0]), np.bincount(user, minlength=users)
    _, visits, in_room = np.unique(user * 4 + room, return_index=True, return_counts=True)
    return SimpleNamespace(
        visits=visits,
        bins=Bins(int(rng.integers(9999)), 30.0, np.arange(3), np.ones(3)),
        tokens=said[:, 0] << np.uint64(MESSAGE_BITS) | said[:, 1],
        words=words,
        starts=np.append(np.searchsorted(said[:, 0], words), len(said)),
        uses=rng.choice([3, 4, 500, 20_000, 400_000], len(words)).astype(np.int32),
        user=user,
        bin=bin_,
        room=rng.integers(0, 2**64, 4, np.uint64)[room],
        room_size=rng.choice([50, 5000, 90_000], 4)[room],
        in_room=np.repeat(in_room, in_room),
        copied=rng.random(size) < 0.2,
        activity=activity,
        volume=activity * rng.uniform(0.5, 2, users),
        totals=SimpleNamespace(messages=1_000_000, length=10),
    )


def repeating(index, user, uses, times):
    expected = index.volume[user] * (uses / index.totals.messages)
    if times < 2:
        return Own(0)
    if times >= max(cells.ALWAYS_TIMES, cells.ALWAYS_SHARE * index.activity[user]):
        return Own.HABIT | Own.REPEAT
    listed = min(times, 1024)
    if expected * listed < largest_means(HABIT_CHANCE)[listed] * times:
        return Own.HABIT | Own.REPEAT
    is_unlikely = expected * listed < largest_means(cells.REPEAT_CHANCE)[listed] * times
    return Own.REPEAT if is_unlikely and times >= cells.REPEAT_RATIO * expected else Own(0)


def plain_cells(index):
    """For each token: its key or None, whether it counts, and its `Own`."""
    code = places(index.room, index.room_size, index.totals.messages)
    share = cells.REPEAT_SHARE * (index.totals.messages / cells.LARGE_RANGE)
    uses_of = dict(zip(index.words.tolist(), index.uses.tolist(), strict=True))
    tokens = [divmod(token, 1 << MESSAGE_BITS) for token in index.tokens.tolist()]
    for (word, user), theirs in groupby(tokens, lambda token: (token[0], index.user[token[1]])):
        messages, uses = [message for _, message in theirs], uses_of[word]
        own = repeating(index, user, uses, len(messages))
        own &= Own.HABIT | Own.REPEAT * bool(len(messages) >= share * index.activity[user])
        for last, message in zip([None, *messages], messages, strict=False):
            new_room = last is None or code[last] != code[message]
            role = Role.FIRST if new_room else Role.AGAIN
            if Own.HABIT in own and new_room and len(messages) >= cells.DEVOTED_SHARE * index.in_room[message]:
                role = Role.DEVOTED
            elif Own.HABIT in own and last is None:
                role = Role.HABIT
            size = index.totals.messages * 2 ** (0.5 - (int(code[message]) >> 23))
            is_large = uses <= cells.FREQUENT or size >= cells.ROOM_FOR_ROOT * math.sqrt(uses)
            place = (
                int(code[message]) * (is_large or Own.HABIT in own) | int(index.bins.labels[index.bin[message]]) << 2
            )
            counts, copy = new_room or index.bin[last] != index.bin[message], Own.COPY * int(index.copied[message])
            yield (
                (word << MESSAGE_BITS | place | int(role), counts, own | copy) if uses >= FEWEST_USERS else (None, 0, 0)
            )


def check_cells(rng):
    index, counts = some_index(rng), Counter()
    counter, expected = cells.Cells(index), list(plain_cells(index))
    for key, counted, _ in expected:
        counts[key] += int(counted)
    first = Counts.sum(counter.counts())
    assert as_dict(first) == +counts
    repeats = index.tokens[np.array([bool(own & Own.REPEAT) for *_, own in expected], bool)]
    assert counter.take_repeats().tolist() == (repeats << WORD_BITS | repeats >> MESSAGE_BITS).tolist()
    check_marking(rng, index, counter, expected)
    index.starts = index.starts + rng.integers(-1, 2, len(index.starts)) * rng.integers(2)
    index.tokens = rng.choice([rng.permutation, np.sort])(index.tokens + np.uint64(rng.integers(3)))
    index.activity = index.activity * rng.integers(2)
    for spoilt in counter.counts, (lambda: counter.marked(rng.permutation(first.keys), [])):
        with contextlib.suppress(ValueError, IndexError):
            spoilt()


def mark_of(key, told):
    """`told` has the marks of each word and place."""
    word, room = key >> MESSAGE_BITS << 20, key >> 8 & (1 << 20) - 1
    in_room, mark = told.get(word | room, 0) * (room > 0), told.get(word | key >> 2 & 63, 0) | told.get(word | 64, 0)
    return in_room | (mark & marks.IN_ANY_ROOM if in_room == Mark.TALK else mark)


def check_marking(rng, index, counter, expected):
    told = {}
    for key in sorted({key for key, *_ in expected if key is not None and rng.random() < 0.02}):
        word, of_room = key >> MESSAGE_BITS << 20, [(key >> 8, mark) for mark in (Mark.TALK, Mark.LOCAL_HABIT)]
        kinds = [(word | key >> 2 & 63, 10), (word | 64, 33), *of_room * (key >> 8 > word)]
        told.update([kinds[rng.integers(len(kinds))]])
    also = np.flatnonzero(rng.random(len(expected)) < 0.1)
    heard = np.array(sorted(place << 8 | int(mark) for place, mark in told.items()), np.uint64)
    plain = [(0 if key is None else int(mark_of(key, told)), int(own)) for key, _, own in expected]
    listed = [
        (int(index.tokens[at]), mark | own << 8)
        for at, ((mark, own), (key, *_)) in enumerate(zip(plain, expected, strict=True))
        if at in also
        or own & Own.COPY
        or ((own & Own.REPEAT or (own & Own.HABIT and mark & Mark.SHARED_HABIT)) and not mark & Mark.TALK)
        or (key is not None and key >> MESSAGE_BITS << 20 | key >> 2 & 63 in told)
    ]
    tokens, marked, talk = counter.marked(heard, also)
    assert list(zip(tokens.tolist(), marked.tolist(), strict=True)) == listed
    assert talk.tolist() == [mark & Mark.TALK > 0 for mark, _ in plain]


def check_adding(rng):
    rows, width = int(rng.choice([0, 1, 200])), int(rng.choice([1, 3]))
    values = rng.integers(-5, 70_000, (rows, width)).astype(rng.choice(["u1", "u2", "i8"]))
    place, (totals, expected) = rng.integers(0, 9, rows, np.int32), np.zeros((2, 9, width), np.int64)
    merging.add(values, width, values.itemsize, place, totals)
    np.add.at(expected, place, values)
    assert (totals == expected).all()
    with contextlib.suppress(ValueError):
        merging.add(values, width + rng.integers(2), rng.integers(9), place - np.int32(rng.integers(-1, 2)), totals)


def as_dict(counts):
    assert (counts.keys[1:] > counts.keys[:-1]).all()
    return dict(zip(counts.keys.tolist(), counts.counts.tolist(), strict=True))


def check_counts(rng):
    keys = some_numbers(rng)
    left, right = (np.repeat(keys, rng.poisson(rng.choice([0.05, 1]), len(keys))) for _ in range(2))
    whole = Counts.of(left.copy()).plus(Counts.of(right.copy()))
    assert as_dict(whole) == Counter([*left.tolist(), *right.tolist()])

    wide, narrow = int(rng.choice([8, 28])), 8
    topics = {(key >> bits, bits) for key in whole.keys.tolist() for bits in (wide, narrow)}
    each = [(key, wide if key % 2**wide < 5120 else narrow) for key in sorted(keys.tolist())]
    wanted = np.array([key for key, bits in each if (key >> bits, bits) in topics], np.uint64)
    layout = KeyLayout(wide, wide - narrow, 5120 >> narrow)
    assert layout.notices(whole.keys, *layout.concerning(np.sort(keys), whole.keys)).tolist() == wanted.tolist()
    layout.concerning(keys, rng.permutation(whole.keys))


def check_spans(rng):
    items, count, mask = some_numbers(rng), rng.integers(30), int(rng.integers(2**63))
    starts, tags = rng.integers(len(items) + 1, size=count), rng.integers(9, size=count)
    lengths = np.minimum(rng.integers(24, size=count), len(items) - starts)
    out, each = np.empty(lengths.sum(), np.uint64), zip(starts, lengths, tags.tolist(), strict=True)
    spans.copy(items, starts, lengths, mask, tags, out)
    assert out.tolist() == [item & mask | tag for at, length, tag in each for item in items[at : at + length].tolist()]
    with contextlib.suppress(ValueError):
        spans.copy(items, starts + rng.integers(-1, 2), lengths + rng.integers(-1, 2), mask, b"", out)


def check_pairs(rng):
    said = np.argwhere(rng.random((rng.choice([0, 1, 40]), 9)) < rng.random())
    message, word = said[:, 0].astype(np.int32), said[:, 1].astype(np.uint64) ** 9
    user, uses = message // np.int32(rng.choice([1, 7, 99])), defaultdict(list)
    for left in range(len(word)):
        for right in range(left + 1, min(left + 1 + phrases.NEIGHBOURS, len(word))):
            if message[left] == message[right]:
                uses[user[left], word[left], word[right]].append([left, right])
    pair, times, halves = phrases.repeated_pairs(message.astype(np.uint64) << WORD_BITS | word, user)
    found = [sorted(some.tolist()) for some in np.split(halves.T, np.cumsum(times))[:-1]]
    assert sorted(found) == sorted(sorted(some) for some in uses.values() if len(some) > 1)
    words = [(word[left], word[right]) for (left, right), *_ in found]
    assert len(set(words)) == len(set(pair)) == len(set(zip(words, pair, strict=True)))


def check_marks(rng):
    size, bins = int(rng.choice([0, 3, 100, 2000])), int(rng.choice([1, 2, 30, 64]))
    parts = [30, 12, 2, bins, 4] * rng.random((size, 5)) ** rng.choice([1, 3], 5)
    keys = np.unique(parts.astype(np.uint64) @ (1 << np.array([MESSAGE_BITS, 23, 8, 2, 0], np.uint64)))
    keys = np.unique(np.where(keys >> 23 & 31, keys, keys & ~np.uint64(1 << 8)))
    counts = rng.geometric(rng.choice([0.9, 0.3, 0.02]), len(keys)).astype(np.int32)
    bins, users = (
        Bins(0, 30.0, np.arange(bins), rng.dirichlet(np.full(bins, rng.choice([0.5, 9])))),
        rng.choice([2e6, 200]),
    )
    told = {notice >> 8: notice & 255 for notice in notices(Counts(keys, counts), bins, users).tolist()}
    found = [mark_of(key, told) & ~Mark.LOCAL_HABIT for key in keys.tolist()]
    assert found == plain_marks(keys, counts, bins.shares, marks.TALKATIVE / 2 / users).tolist()


def plain_odds(index, talk, signature):
    """Each message whose words favour the signature, with its log odds."""
    weights, found = dict(zip(signature.words.tolist(), signature.weights, strict=True)), defaultdict(list)
    led = set()
    for token, is_talk in zip(index.tokens.tolist(), talk.tolist(), strict=True):
        word, message = divmod(token, 1 << MESSAGE_BITS)
        found[message] += [weights[word][int(is_talk)]] if word in weights else []
        if word in weights and word / 14 <= signature.leading_share:
            led.add(message)
    for message, length in enumerate(index.length):
        odds, hits = signature.base + sum(found[message]), len(found[message])
        if index.copied[message] and id_of(index.table.text[message]) == signature.text:
            yield message, LONGEST_ODDS
        elif odds > 0 and hits >= signature.fewest_words and message in led:
            yield message, min(LONGEST_ODDS, odds - hits * math.log(max(1, length / index.totals.length)))


def native_odds(index, talk, each):
    signatures = Signatures.of(each, 3)
    return Matcher(index, talk).odds(signatures, np.column_stack(Index.spans(index, signatures.words)))


def some_signature(rng):
    words = rng.permutation(14)[: rng.choice([1, 2, 8])].astype(np.uint64)
    weights, rates = rng.integers(-8, 40, (len(words), 2)) / 4, rng.choice([0, 2**-9, 0.5], 3)
    rules = {"base": -int(rng.integers(9)), "fewest_words": rng.integers(1, 3), "text": rng.integers(4)}
    return Signature(
        words, weights, rates, no_leaning(3), 0, 5, 1.0, **rules, shares=words / 14, leading_share=rng.choice([0.5, 1])
    )


def check_matching(rng):
    index = some_index(rng)
    size, talk = len(index.user), rng.random(len(index.tokens)) < 0.3
    index.user, index.bin, index.row = index.user.astype(np.int32), index.bin.astype(np.uint8), np.arange(size)
    index.length, index.totals.length = rng.integers(1, 20, size, np.int32), 7.5
    index.table = SimpleNamespace(text=rng.integers(1, 4, size, np.uint64) << np.uint64(64 - ID_BITS))
    index.bins = SimpleNamespace(shares=np.array([0.21, 0.33, 0.46]))
    each = [some_signature(rng) for _ in range(3)]
    candidate, message, odds = native_odds(index, talk, each)
    assert (np.diff(candidate << 32 | message) > 0).all()
    for number, one in enumerate(each):
        plain, lift = dict(plain_odds(index, talk, one)), one.rates / index.bins.shares
        found = dict(zip(message[candidate == number].tolist(), odds[candidate == number], strict=True))
        acts = [at for at in plain if math.exp(plain[at]) * lift[index.bin[at]] > index.activity[index.user[at]]]
        users = set(index.user[[*acts, *found]].tolist())
        assert found == pytest.approx({at: value for at, value in plain.items() if index.user[at] in users})
    spoilt = rng.choice(["tokens", "starts", "activity", "bin"])
    setattr(index, spoilt, getattr(index, spoilt) + 2)
    with contextlib.suppress(ValueError):
        native_odds(index, talk, each)


def check_counting(seed):
    rng = np.random.default_rng(seed)
    for check in check_numbers, check_counts, check_spans, check_merging, check_adding:
        check(rng)
    for check in check_cells, check_marks, check_pairs, check_ticks, check_matching, check_postings, check_cosines:
        check(rng)
