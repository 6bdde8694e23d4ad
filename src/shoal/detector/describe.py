"""Bring found groups to the root: their members, and the keywords, rooms and times behind them.

This is the only step in which names travel, and the only text is the spelling of the keywords and rooms shown.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct
from shoal.collectives.team import Team, add
from shoal.detector.confirm.rounds import SHOWN_WORDS, Found
from shoal.detector.confirm.tally import room_of
from shoal.detector.findings import Group, KeywordRate, Timeline
from shoal.detector.index.bins import MAX_BINS
from shoal.detector.index.spelling import Spellings, merged_spellings, shown_spellings, spellings
from shoal.detector.index.tokens import Index, message_of

WITHIN_GROUP = 0.9


class _Part(NamedTuple):
    """`said` is the members' messages and everyone's: with each keyword, and then in all."""

    members: list[str]
    said: Array
    acts_by_bin: Array
    words: Spellings
    rooms: dict[int, str]


def describe(index: Index, found: list[Found], team: Team) -> list[Group] | None:
    """Strongest first. None except on the root."""
    parts = team.collect([_part(index, one) for one in found], lambda seats: list(map(_merged, *seats)))
    if parts is None:
        return None
    groups = [_group(index, one, part) for one, part in zip(found, parts, strict=True)]
    whole = [group for group in groups if not _is_cut_wave(group, groups)]
    return sorted(whole, key=lambda group: (-group.score, group.members))


def _is_cut_wave(group: Group, groups: list[Group]) -> bool:
    """Whether a flood is the part of a lockstep group's wave that falls inside the range.

    When the wave has a new text, too few members send it for the group to learn its words.
    """
    at_edge = group.timeline and (group.timeline.counts[0] or group.timeline.counts[-1])
    if group.pattern != "flood" or not at_edge:
        return False
    members = set(group.members)
    shared = (len(members.intersection(other.members)) for other in groups if other.pattern == "lockstep")
    return max(shared, default=0) >= WITHIN_GROUP * len(members)


def _part(index: Index, found: Found) -> _Part:
    table, verdict, acts = index.table, found.verdict._replace(words=found.verdict.words[:SHOWN_WORDS]), found.acts
    users = distinct(index.user[acts])
    at, lengths = index.find(verdict.words)
    message = message_of(index.tokens[at])
    word = np.repeat(np.arange(len(lengths)), lengths)
    by_members = np.bincount(word[np.isin(index.user[message], users)], minlength=len(lengths))
    said = np.array([[*by_members, index.activity[users].sum()], [*lengths, len(table)]], np.int64)
    words = spellings(index, acts, verdict.words)
    places = _places(verdict.rooms, room_of(index.room[acts]))
    rooms = {shown: table.message(int(index.row[acts[at]])).room for shown, at in places}
    names = [table.names[user] for user in users.tolist()]
    said += index.left_out.said(verdict.words, names)
    return _Part(names, said, np.bincount(index.bin[acts], minlength=len(index.bins)), words, rooms)


def _places(wanted: Array, values: Array) -> list[tuple[int, int]]:
    """Which of the wanted values occur, each with one place where it does."""
    if not len(values):
        return []
    equal = wanted[:, None] == values
    return [(shown, int(equal[shown].argmax())) for shown in np.flatnonzero(equal.any(1)).tolist()]


def _merged(*parts: _Part) -> _Part:
    members, said, acts_by_bin, words, rooms = zip(*parts, strict=True)
    return _Part(
        [name for names in members for name in names],
        add(list(said)),
        add(list(acts_by_bin)),
        merged_spellings(words),
        {shown: text for part in rooms for shown, text in part.items()},
    )


def _group(index: Index, found: Found, part: _Part) -> Group:
    theirs, others = part.said[0], part.said[1] - part.said[0]
    rates = [
        KeywordRate(text, _share(theirs[shown], theirs[-1]), _share(others[shown], others[-1]))
        for shown, text in shown_spellings(part.words).items()
    ]
    return Group(
        members=sorted(part.members),
        keywords=[rate.keyword for rate in rates],
        rooms=[text for _, text in sorted(part.rooms.items())],
        score=found.verdict.score,
        pattern=found.verdict.pattern,
        messages=int(part.acts_by_bin.sum()),
        rates=rates,
        timeline=_timeline(index, part.acts_by_bin),
    )


def _share(part: int, whole: int) -> float:
    return float(f"{part / max(whole, 1):.3g}")


def _timeline(index: Index, acts_by_bin: Array) -> Timeline:
    """From the first message of the range to the last, quiet bins included."""
    bins = index.bins
    numbers = bins.numbers - bins.numbers[0]
    step = int(numbers[-1]) // MAX_BINS + 1
    counts = np.bincount(numbers // step, acts_by_bin).astype(int).tolist()
    return Timeline(bins.start + int(bins.numbers[0]) * bins.length_s, step * bins.length_s, counts)
