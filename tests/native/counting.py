"""Random input for the native loops of the analysis, with every answer checked against plain Python."""

import contextlib
import math
from collections import Counter, defaultdict
from itertools import groupby
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.collectives import codec, ranking
from shoal.detector.chance import largest_means
from shoal.detector.confirm.match import ID_BITS, LONGEST_ODDS, Matcher, id_of
from shoal.detector.confirm.signature import Signature, Signatures, no_leaning
from shoal.detector.index.tokens import MESSAGE_BITS, Index
from shoal.detector.screen import cells, phrases
from shoal.detector.screen.cells import Own
from shoal.detector.screen.marks import FEWEST_USERS, HABIT_CHANCE, Role, marks, places, room_codes
from shoal.native import merging, numbers, spans
from tests.native.plain_marks import plain_marks
from tests.native.timing import check_ticks


def some_numbers(rng):
    size = int(rng.choice([0, 1, 2, 300, 1000]))
    numbers = rng.integers(0, 2**64, size, np.uint64) >> rng.integers(rng.integers(64), 64, size, np.uint64)
    numbers[rng.random(size) < rng.choice([0, 0.1])] = 2**64 - 1
    return numbers << np.uint64(rng.choice([0, 0, 9, 63])) | np.uint64(rng.choice([0, 0, 5]))


def check_numbers(rng):
    array = some_numbers(rng).astype(rng.choice(["u2", "i4", "u4", "i8", "u8"]))
    for variant in array, np.sort(array):
        assert codec.decode(codec.encode(variant)).tobytes() == variant.tobytes()
        *planes, shift, ascending, below = numbers.split(variant, variant.itemsize)
        wrong = [rng.bytes(len(plane)) if rng.random() < 0.3 else plane[: rng.choice([None, -1])] for plane in planes]
        with contextlib.suppress(ValueError):
            numbers.join(*wrong, shift, ascending, below, np.empty_like(variant), variant.itemsize)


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
    size, users = int(rng.choice([1, 10, 300, 900])), int(rng.choice([1, 5, 100]))
    user, room, bin_ = np.array(sorted(rng.integers(0, [users, 4, 3], (size, 3)).tolist())).T
    said = np.argwhere(rng.random((12, size)) < rng.random((12, 1)) ** 3).astype(np.uint64)
    words, activity = np.unique(said[:, 0]), np.bincount(user, minlength=users)
    return SimpleNamespace(
        tokens=said[:, 0] << np.uint64(MESSAGE_BITS) | said[:, 1],
        words=words,
        starts=np.append(np.searchsorted(said[:, 0], words), len(said)),
        uses=rng.choice([3, 4, 500, 20_000, 400_000], len(words)).astype(np.int32),
        user=user,
        bin=bin_,
        room=rng.integers(0, 2**64, 4, np.uint64)[room],
        room_size=rng.choice([50, 5000, 90_000], 4)[room],
        in_room=rng.integers(1, 40, (users, 4))[user, room],
        copied=rng.random(size) < 0.2,
        activity=activity,
        volume=activity * rng.uniform(0.5, 2, users),
        totals=SimpleNamespace(messages=1_000_000),
    )


def repeating(index, user, uses, times):
    expected = index.volume[user] * (uses / index.totals.messages)
    if times < 2:
        return Own(0)
    if times >= max(cells.ALWAYS_TIMES, cells.ALWAYS_SHARE * index.activity[user]):
        return Own.HABIT | Own.REPEAT
    if expected < largest_means(HABIT_CHANCE)[times]:
        return Own.HABIT | Own.REPEAT
    is_unlikely = expected < largest_means(cells.REPEAT_CHANCE)[times] and times >= cells.REPEAT_RATIO * expected
    return Own.REPEAT if is_unlikely else Own(0)


def plain_cells(index):
    """For each token: its key or None, whether it counts, and its `Own`."""
    code = room_codes(index.room, index.room_size, index.totals.messages)
    uses_of = dict(zip(index.words.tolist(), index.uses.tolist(), strict=True))
    tokens = [divmod(token, 1 << MESSAGE_BITS) for token in index.tokens.tolist()]
    for (word, user), theirs in groupby(tokens, lambda token: (token[0], index.user[token[1]])):
        messages, uses = [message for _, message in theirs], uses_of[word]
        own = repeating(index, user, uses, len(messages))
        for last, message in zip([None, *messages], messages, strict=False):
            new_room = last is None or code[last] != code[message]
            role = Role.FIRST if new_room else Role.AGAIN
            if Own.HABIT in own and new_room and len(messages) >= cells.DEVOTED_SHARE * index.in_room[message]:
                role = Role.DEVOTED
            elif Own.HABIT in own and last is None:
                role = Role.HABIT
            is_large = uses <= cells.FREQUENT or index.room_size[message] >= cells.ROOM_FOR_ROOT * math.sqrt(uses)
            place = int(places(code[message] * np.uint32(is_large or Own.HABIT in own), index.bin[message]))
            counts, copy = new_room or index.bin[last] != index.bin[message], Own.COPY * int(index.copied[message])
            yield (word << MESSAGE_BITS | place | role, counts, own | copy) if uses >= FEWEST_USERS else (None, 0, 0)


def check_cells(rng):
    index = some_index(rng)
    found, expected, counts = cells.CellCounter(index).count(index.tokens), list(plain_cells(index)), Counter()
    keys = [*found.keys.tolist(), None]
    assert [(keys[at], own) for at, own in zip(found.place, found.own, strict=True)] == [row[::2] for row in expected]
    for key, counted, _ in expected:
        counts[key] += int(counted)
    counts.pop(None, None)
    assert list(zip(keys, found.counts.tolist(), strict=False)) == sorted(counts.items())
    index.starts = index.starts + rng.integers(-1, 2, len(index.starts)) * rng.integers(2)
    with contextlib.suppress(ValueError, IndexError):
        cells.CellCounter(index).count(rng.permutation(index.tokens + np.uint64(rng.integers(3))))


def check_adding(rng):
    rows, width = int(rng.choice([0, 1, 200])), int(rng.choice([1, 3]))
    values = rng.integers(-5, 70_000, (rows, width)).astype(rng.choice(["u1", "u2", "i8"]))
    place, (totals, expected) = rng.integers(0, 9, rows, np.int32), np.zeros((2, 9, width), np.int64)
    merging.add(values, width, values.itemsize, place, totals)
    np.add.at(expected, place, values)
    assert (totals == expected).all()
    with contextlib.suppress(ValueError):
        merging.add(values, width + rng.integers(2), rng.integers(9), place - np.int32(rng.integers(-1, 2)), totals)


def check_fields(rng):
    keys, low, bits = np.sort(some_numbers(rng)), int(rng.choice([0, 8, 12])), int(rng.choice([0, 3, 20]))
    ranked, values = ranking.ranked(keys, low, bits)
    assert values.tolist() == sorted({key >> low & (1 << bits) - 1 for key in keys.tolist()})
    assert (ranked[1:] >= ranked[:-1]).all()
    assert (ranking.restored(ranked, low, bits, values) == keys).all()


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
    pair, is_first, halves = phrases._repeated_pairs(np.arange(len(word)), word, message, user)
    repeated = [some for some in uses.values() if len(some) > 1]
    assert sorted(halves.T.tolist()) == sorted(use for some in repeated for use in some)
    first_uses = halves.T[is_first].tolist()
    assert all(sum(use in first_uses for use in some) == 1 for some in repeated)
    words = list(map(tuple, word[halves.T].tolist()))
    assert len(set(words)) == len(set(pair)) == len(set(zip(words, pair, strict=True)))


def check_marks(rng):
    size, bins = int(rng.choice([0, 3, 100, 2000])), int(rng.choice([1, 2, 30, 64]))
    parts = [30, 12, 2, bins, 4] * rng.random((size, 5)) ** rng.choice([1, 3], 5)
    keys = np.unique(parts.astype(np.uint64) @ (1 << np.array([MESSAGE_BITS, 23, 8, 2, 0], np.uint64)))
    counts, shares = rng.geometric(rng.choice([0.9, 0.3, 0.02]), len(keys)), rng.dirichlet(np.full(bins, 9))
    given = keys, counts, shares, rng.choice([1e-6, 1e-2])
    assert marks(*given).tolist() == plain_marks(*given).tolist()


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
    for check in check_numbers, check_fields, check_spans, check_merging, check_adding:
        check(rng)
    for check in check_cells, check_marks, check_pairs, check_ticks, check_matching:
        check(rng)
