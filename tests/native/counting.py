"""Random input for the native loops of the analysis, with every answer checked against plain Python."""

import contextlib
import math
from collections import Counter
from itertools import groupby
from types import SimpleNamespace

import numpy as np

from shoal.collectives import codec
from shoal.detector.chance import largest_means
from shoal.detector.index.tokens import MESSAGE_BITS
from shoal.detector.screen import cells
from shoal.detector.screen.cells import Own
from shoal.detector.screen.marks import FEWEST_USERS, HABIT_CHANCE, Role, places, room_codes
from shoal.native import merging, numbers


def some_numbers(rng):
    size = int(rng.choice([0, 1, 2, 300, 1000]))
    numbers = rng.integers(0, 2**64, size, np.uint64) >> rng.integers(rng.integers(64), 64, size, np.uint64)
    numbers[rng.random(size) < rng.choice([0, 0.1])] = 2**64 - 1
    return numbers << np.uint64(rng.choice([0, 0, 9, 63]))


def check_numbers(rng):
    array = some_numbers(rng).astype(rng.choice(["u2", "i4", "u4", "i8", "u8"]))
    for variant in array, np.sort(array):
        assert codec.decode(codec.encode(variant)).tobytes() == variant.tobytes()
        *planes, shift, ascending = numbers.split(variant, variant.itemsize)
        wrong = [rng.bytes(len(plane)) if rng.random() < 0.3 else plane[: rng.choice([None, -1])] for plane in planes]
        with contextlib.suppress(ValueError):
            numbers.join(*wrong, shift, ascending, np.empty_like(variant), variant.itemsize)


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
    size, users = int(rng.choice([1, 10, 300])), int(rng.choice([1, 5, 100]))
    user, room, bin_ = np.array(sorted(rng.integers(0, [users, 4, 3], (size, 3)).tolist())).T
    said = np.argwhere(rng.random((12, size)) < rng.random((12, 1)) ** 3).astype(np.uint64)
    words, activity = np.unique(said[:, 0]), np.bincount(user, minlength=users)
    return SimpleNamespace(
        tokens=said[:, 0] << np.uint64(MESSAGE_BITS) | said[:, 1],
        words=words,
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
    with contextlib.suppress(ValueError):
        cells.CellCounter(index).count(rng.permutation(index.tokens + np.uint64(rng.integers(3))))


def check_counting(seed):
    rng = np.random.default_rng(seed)
    for check in check_numbers, check_merging, check_cells:
        check(rng)
