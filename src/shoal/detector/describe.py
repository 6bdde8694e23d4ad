"""Bring found groups to the root: their members, and the keywords, rooms and times behind them.

This is the only step in which names travel, and the only text is the spelling of the keywords and rooms shown.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges
from shoal.collectives.team import Team, add
from shoal.detector.confirm.choose import SAME_GROUP
from shoal.detector.confirm.match import id_of
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.confirm.verdict import Found
from shoal.detector.findings import Group, KeywordRate, Rejected, Timeline
from shoal.detector.index.bins import MAX_BINS
from shoal.detector.index.spelling import Spellings, merged_spellings, shown_spellings, spellings
from shoal.detector.index.tokens import Index, message_of
from shoal.detector.judge.model import judge
from shoal.detector.timing.shape import shown_pattern


class _Part(NamedTuple):
    """`said` is the members' messages and everyone's: with each keyword, and then in all.

    A rejection's `reasons` come from the seat that judged it.
    """

    members: list[str]
    said: Array
    acts_by_bin: Array
    words: Spellings
    rooms: dict[int, str]
    reasons: list[str]


def describe(
    index: Index, found: list[Found], rejected: list[Found], team: Team
) -> tuple[dict[int, Group], list[Rejected]] | None:
    """Groups strongest first, by their places in `found`, and rejections in their order. None except on the root."""
    own = [*(_part(index, one) for one in found), *(_unnamed(index, one) for one in rejected)]
    parts = team.collect(own, lambda seats: list(map(_merged, zip(*seats, strict=True))))
    if parts is None:
        return None
    each = enumerate(zip(found, parts, strict=False))
    groups = {at: _group(index, one, part) for at, (one, part) in each if part and _is_enough(one, part)}
    campaigns = [set(group.members) for group in groups.values() if group.probability is not None]
    kept = [at for at, group in groups.items() if group.probability is not None or not _is_one_of(group, campaigns)]
    kept.sort(key=lambda at: (-groups[at].score, groups[at].members))
    rejections = [_rejection(one, part) for one, part in zip(rejected, parts[len(found) :], strict=True) if part]
    return {at: groups[at] for at in kept}, rejections


def _is_enough(found: Found, part: _Part) -> bool:
    """Whether a campaign is still a group without its bystanders."""
    return len(part.members) >= FEWEST_MEMBERS or found.verdict.pattern == "conversation"


def _is_one_of(conversation: Group, campaigns: list[set[str]]) -> bool:
    people = set(conversation.members)
    return any(len(people & members) > SAME_GROUP * len(people) for members in campaigns)


def _unnamed(index: Index, found: Found) -> _Part | None:
    reasons = judge().reasons(found.verdict.features, reported=False) if len(found.verdict.features) else []
    if not len(found.acts) and not reasons:
        return None
    words, rooms = found.verdict.words, found.verdict.rooms
    nothing = np.zeros(0, np.int64)
    return _Part([], nothing, nothing, spellings(index, found.acts, words), _rooms(index, found.acts, rooms), reasons)


def _part(index: Index, found: Found) -> _Part:
    table, verdict, acts = index.table, found.verdict, found.acts
    users = distinct(index.user[acts])
    words = spellings(index, acts, verdict.words)
    rooms = _rooms(index, acts, verdict.rooms)
    names = [table.names[user] for user in users.tolist()]
    said = said_by(index, users, verdict.words)
    return _Part(names, said, np.bincount(index.bin[acts], minlength=len(index.bins)), words, rooms, [])


def said_by(index: Index, users: Array, words: Array) -> Array:
    """2 x (words + 1): these users' messages on this seat and everyone's, with each word and then in all."""
    (starts, lengths), is_theirs = index.spans(words), np.zeros(len(index.user), bool)
    is_theirs[ranges(index.user.searchsorted(users.astype(index.user.dtype)), index.activity[users])] = True
    each = (index.tokens[start : start + length] for start, length in zip(starts, lengths, strict=True))
    by_members = [np.count_nonzero(is_theirs.take(message_of(tokens))) for tokens in each]
    said = np.array([[*by_members, index.activity[users].sum()], [*lengths, len(index.row)]], np.int64)
    return np.asarray(said + index.left_out.said(words, [index.table.names[user] for user in users.tolist()]))


def rates_of(said: Array, keywords: dict[int, str]) -> list[KeywordRate]:
    """From the whole team's `said_by`, for the keywords at these places."""
    theirs, others = said[0], said[1] - said[0]
    return [
        KeywordRate(text, _share(theirs[at], theirs[-1]), _share(others[at], others[-1]))
        for at, text in keywords.items()
    ]


def _rooms(index: Index, acts: Array, wanted: Array) -> dict[int, str]:
    """The names of the wanted rooms that the acts are in, by their place."""
    equal = wanted[:, None] == id_of(index.room[acts])
    shown = np.flatnonzero(equal.any(1)).tolist()
    return {place: index.table.message(int(index.row[acts[equal[place].argmax()]])).room for place in shown}


def _merged(seats: tuple[_Part | None, ...]) -> _Part | None:
    if not (parts := [part for part in seats if part]):
        return None
    members, said, acts_by_bin, words, rooms, reasons = zip(*parts, strict=True)
    return _Part(
        [name for names in members for name in names],
        add(list(said)),
        add(list(acts_by_bin)),
        merged_spellings(words),
        {shown: text for part in rooms for shown, text in part.items()},
        max(reasons),
    )


def _group(index: Index, found: Found, part: _Part) -> Group:
    rates = rates_of(part.said, shown_spellings(part.words))
    timeline = _timeline(index, part.acts_by_bin)
    return Group(
        members=sorted(part.members),
        keywords=[rate.keyword for rate in rates],
        rooms=[text for _, text in sorted(part.rooms.items())],
        score=found.verdict.score,
        pattern=shown_pattern(found.verdict.pattern, timeline, len(part.members)),
        messages=int(part.acts_by_bin.sum()),
        rates=rates,
        timeline=timeline,
        probability=round(found.verdict.probability, 3) if len(found.verdict.features) else None,
        reasons=list(found.reasons),
    )


def _rejection(found: Found, part: _Part) -> Rejected:
    return Rejected(
        size=found.verdict.size,
        keywords=list(shown_spellings(part.words).values()),
        rooms=[text for _, text in sorted(part.rooms.items())],
        probability=round(found.verdict.probability, 3),
        reasons=part.reasons,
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
