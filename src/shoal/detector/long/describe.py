"""Brings the groups to the root: their members, and the keywords, rooms and hours behind them.

Summaries hold only hashes. So for each key and room that is shown, one seat reads one message again to spell it.
"""

import functools
from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from shoal.arrays import Array
from shoal.arrays.runs import matches
from shoal.collectives.team import Team
from shoal.detector.everyday import GRAMMAR
from shoal.detector.findings import Timeline
from shoal.detector.index.spelling import parted, with_run_ons
from shoal.detector.long.acts import LongActs
from shoal.detector.long.columns import LOW_HALF, at_owners, end_to_end, least, paired, places
from shoal.detector.long.grow import Grower
from shoal.detector.long.keys import KeyKind, kind_of, spelt_keys
from shoal.detector.long.own_keys import OwnKeys
from shoal.detector.long.summary import HOUR_S
from shoal.records.keywords import keyword_hash
from shoal.records.record import Message, mixed, stable_hash

Reader = Callable[[list[tuple[str, int]]], Iterable[Message]]
"""Gives the messages that each person sent in each whole second, with that person as their `user`."""
_Samples = dict[int, tuple[str, int]]
"""For things to be spelt, by their number: who said them, and when."""

MOST_KEYS, MOST_KEYWORDS, MOST_ROOMS, MOST_BINS = 16, 20, 4, 96
LEAST_SHOWN = 0.15
"""Of how telling the group's best key is."""


class Portrait(NamedTuple):
    members: list[str]
    keywords: list[str]
    rooms: list[str]
    timeline: Timeline
    run_on_links: Sequence[str] = ()


def as_people(
    messages: Iterable[Message], wanted: list[tuple[str, int]], names_of: Callable[[str], Iterable[str]]
) -> list[Message]:
    """What a `Reader` gives, from saved messages, which have the names that people spoke under."""
    whose = {(name, second): person for person, second in wanted for name in names_of(person)}
    return [replace(each, user=whose[key]) for each in messages if (key := (each.user, int(each.ts))) in whose]


def described(
    acts: LongActs, is_named: Array, grower: Grower, start: int, end: int, read: Reader
) -> list[Portrait] | None:
    """A collective operation. None except on the root. Only the candidates that are `is_named` get members."""
    team, history = grower.team, acts.history
    of_key, keys, key_samples = _shown_keys(acts, grower)
    of_room, rooms, room_samples = _shown_rooms(acts, team)
    messages = list(read(sorted({*key_samples.values(), *room_samples.values()})))
    actors = acts.take(acts.new_actor & is_named[acts.rows.candidate])
    names = {stable_hash(message.room) & LOW_HALF: message.room for message in messages}
    own = [
        [(at, [history.names[user]]) for at, user in zip(actors.rows.candidate.tolist(), actors.user, strict=True)],
        _spelt(keys, key_samples, messages),
        [(at, [names[rooms[at]]]) for at in room_samples if rooms[at] in names],
    ]
    whole = team.collect(own, lambda parts: [list(chain(*each)) for each in zip(*parts, strict=True)])
    bin_s = next(each for each in chain((30, 300, 900), _hours(end - start)) if each * MOST_BINS >= end - start)
    bins = -((start - end) // bin_s)
    counts = team.sum(acts.histogram(((acts.ts - start) // bin_s).clip(0, bins - 1), bins, acts.rows.times))
    if whole is None:
        return None
    shown = [Portrait([], [], [], Timeline(start, bin_s, row)) for row in counts.tolist()]
    for field, candidate, texts in zip(Portrait._fields, (range(acts.count), of_key, of_room), whole, strict=False):
        for at, some in sorted(texts):
            getattr(shown[candidate[at]], field).extend(some)
    spelt = ((one, *parted(one.keywords)) for one in shown)
    return [one._replace(keywords=_keywords(words), run_on_links=links) for one, words, links in spelt]


def _hours(span_s: int) -> list[int]:
    return [-(-span_s // (MOST_BINS * HOUR_S)) * HOUR_S]


def _shown_keys(acts: LongActs, grower: Grower) -> tuple[list[int], list[int], _Samples]:
    """The candidate of each key to show, the key, and the messages to read for those that fall to this seat.

    A keyword is something that was said, so a site with many pages is shown as several of those.
    """
    [sizes] = grower.team.sum(acts.totals([acts.ones]))
    own, history = OwnKeys.of(acts, grower.owned, grower.team, sizes), acts.history
    telling, kind = own.uses * own.weight, kind_of(own.key)
    is_single = ~np.isin(kind, (KeyKind.PHRASE, KeyKind.PAIR))
    is_worthy = telling >= LEAST_SHOWN * telling[np.arange(len(kind)) - places(own.candidate)]
    at = np.flatnonzero(is_worthy | own.is_pushed(sizes) | (kind == KeyKind.LINK) & (2 * own.uses > own.in_all))
    at = at[np.lexsort((-(telling * (1 + 3 * is_single))[at], ~own.is_pushed(sizes)[at], own.candidate[at]))]
    at = np.append(at, np.tile(at[(is_worthy & (kind == KeyKind.SITE))[at]], MOST_KEYS))
    at = at[np.argsort(own.candidate[at], kind="stable")]
    own = own.take(at[places(own.candidate[at]) < MOST_KEYS])
    act, key, entry = acts.holding(own.candidate, own.key)
    salt = places(own.candidate) * (kind_of(own.key) == KeyKind.SITE)
    samples = _drawn(acts.take(act).changed(second=history.keys.second[entry]), key, salt, grower.team)
    return own.candidate.tolist(), own.key.tolist(), samples


def _shown_rooms(acts: LongActs, team: Team) -> tuple[list[int], list[int], _Samples]:
    """The same for the rooms with the most acts."""

    def busiest(parts: list[list[Array]]) -> list[Array]:
        cells, counts = end_to_end(parts)
        order = np.lexsort((cells, -counts, cells & np.uint64(LOW_HALF)))
        order = order[places(cells[order] & np.uint64(LOW_HALF)) < MOST_ROOMS]
        return [cells[order], counts[order]]

    own = paired(acts.room, acts.rows.candidate).view(np.uint64)
    cells, order = team.combine(at_owners(team, own, acts.rows.times), busiest)[0], np.argsort(own)
    act, room = matches(own[order], cells)
    samples = _drawn(acts.take(order[act]), room, np.zeros(len(cells), np.int64), team)
    return (cells & np.uint64(LOW_HALF)).tolist(), (cells >> np.uint64(32)).tolist(), samples


def _drawn(acts: LongActs, thing: Array, salt: Array, team: Team) -> _Samples:
    """Of the acts that show each thing, the one with the least lot. Things with one `salt` mostly draw one message."""
    lots = mixed((acts.history.lots[acts.rows.visit] + salt[thing]).view(np.uint64))
    lowest = np.full(len(salt), np.iinfo(np.uint64).max, np.uint64)
    np.minimum.at(lowest, thing, lots)
    won, names = lots == team.combine(lowest, least)[thing], acts.history.names
    return {at: (names[user], ts) for at, user, ts in np.stack([thing, acts.user, acts.ts], 1)[won].tolist()}


def _spelt(keys: list[int], samples: _Samples, read: list[Message]) -> list[tuple[int, list[str]]]:
    texts, keys_in = dict[int, list[str]](), functools.lru_cache(MOST_KEYS)(spelt_keys)
    for message in read:
        texts.setdefault(int(message.ts), []).append(message.text)
    spellings = {
        at: [with_run_ons(words, text) for text in texts.get(second, ()) if (words := keys_in(text).get(keys[at]))]
        for at, (_, second) in samples.items()
    }
    return [(at, min(some)) for at, some in spellings.items() if some]


def _keywords(words: list[str]) -> list[str]:
    """Each once. The small words of a phrase would mark much of the members' ordinary talk as evidence."""
    words = list({keyword_hash(word): word for word in words}.values())
    telling = [word for word in words if word not in GRAMMAR and (len(word) > 2 or not word.isascii())]
    return (telling or words)[:MOST_KEYWORDS]
