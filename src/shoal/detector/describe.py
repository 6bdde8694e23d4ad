"""Bring found groups to the root: their members, and the keywords, rooms and times behind them.

This is the only step in which names travel, and the only text is the spelling of the keywords and rooms shown.
"""

from collections import defaultdict
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges
from shoal.collectives.team import Team, add
from shoal.detector.confirm.choose import SAME_GROUP
from shoal.detector.confirm.match import id_of
from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.detector.confirm.verdict import Found
from shoal.detector.findings import Group, KeywordRate, Rejected, Timeline
from shoal.detector.index.bins import MAX_BINS
from shoal.detector.index.spelling import Spellings, merged_spellings, shown_spellings, spellings, usual_run_ons
from shoal.detector.index.tokens import Index, word_of
from shoal.detector.judge.model import judge
from shoal.detector.timing.shape import shown_pattern


class _Part(NamedTuple):
    """What some seats can name of one candidate. Only a rejection has `reasons`, from where it was judged.

    Each merge sorts the `members`, so that the root has only a few runs of a great raid's to join.
    """

    members: list[str]
    words: Spellings
    rooms: dict[int, str]
    reasons: list[str]


_Parts = tuple[Array, dict[int, _Part]]
"""All groups' `_counts` end to end, and by their places, the candidates of which there is something to name."""


def describe(
    index: Index, found: list[Found], rejected: list[Found], team: Team
) -> tuple[dict[int, Group], list[Rejected]] | None:
    """Groups strongest first, by their places in `found`, and rejections in their order. None except on the root."""
    counts = [_counts(index, one) for one in found]
    each = (_part(index, one, at >= len(found), team.is_root) for at, one in enumerate(found + rejected))
    own = {at: part for at, part in enumerate(each) if part}
    if (whole := team.collect((np.concatenate([np.zeros(0, np.int64), *counts]), own), _merged)) is None:
        return None
    counts, parts = np.split(whole[0], np.cumsum([len(one) for one in counts], dtype=int)), whole[1]
    named = ((at, one, parts[at]) for at, one in enumerate(found) if at in parts)
    groups = {at: _group(index, one, part, counts[at]) for at, one, part in named if _is_enough(one, part)}
    judged = [group for group in groups.values() if group.probability is not None]
    campaigns = [set(group.members) for group in judged] if len(judged) < len(groups) else []
    kept = [at for at, group in groups.items() if group.probability is not None or not _is_one_of(group, campaigns)]
    kept.sort(key=lambda at: (-groups[at].score, groups[at].members))
    rejections = [_rejection(one, parts[at]) for at, one in enumerate(rejected, len(found)) if at in parts]
    return {at: groups[at] for at in kept}, rejections


def _is_enough(found: Found, part: _Part) -> bool:
    """Whether a campaign is still a group without its bystanders."""
    return len(part.members) >= FEWEST_MEMBERS or found.verdict.pattern == "conversation"


def _is_one_of(conversation: Group, campaigns: list[set[str]]) -> bool:
    people = set(conversation.members)
    return any(len(people & members) > SAME_GROUP * len(people) for members in campaigns)


def _part(index: Index, found: Found, is_rejected: bool, is_root: bool) -> _Part | None:
    verdict, acts, reasons = found.verdict, found.acts, list[str]()
    if is_rejected and len(verdict.features):
        reasons = judge().reasons(verdict.features, reported=False)
    elif is_rejected and is_root:
        reasons = list(found.reasons)
    if not (len(acts) or reasons):
        return None
    names = [] if is_rejected else [index.table.names[user] for user in distinct(index.user[acts]).tolist()]
    return _Part(names, spellings(index, acts, verdict.words), _rooms(index, acts, verdict.rooms), reasons)


def _counts(index: Index, found: Found) -> Array:
    """The acts in each bin, and then the `keyword_counts`."""
    said = keyword_counts(index, found.verdict.words, distinct(index.user[found.acts]))
    return np.append(np.bincount(index.bin[found.acts], minlength=len(index.bins)), said)


def keyword_counts(index: Index, words: Array, users: Array) -> Array:
    """These users' messages and everyone's: with each keyword, and then in all."""
    said = np.zeros((2, len(words) + 1), np.int64)
    said[1] = *index.spans(words)[1], len(index.row)
    if len(users):
        theirs = word_of(index.tokens_in(ranges(index.user.searchsorted(users), index.activity[users])))
        said[0] = *(theirs.searchsorted(words, "right") - theirs.searchsorted(words)), index.activity[users].sum()
    if len(index.left_out.table):
        said += index.left_out.said(words, [index.table.names[user] for user in users.tolist()])
    return said


def rates_of(said: Array, keywords: dict[int, str]) -> list[KeywordRate]:
    """For the keywords at these places. `said` is the members' messages and everyone's: with each, and then in all."""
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


def _merged(seats: list[_Parts]) -> _Parts:
    def joined(parts: list[_Part]) -> _Part:
        members, words, rooms, reasons = zip(*parts, strict=True)
        named = {shown: text for some in rooms for shown, text in some.items()}
        return _Part(sorted(chain(*members)), merged_spellings(words), named, max(reasons))

    each = defaultdict[int, list[_Part]](list)
    for at, part in chain.from_iterable(parts.items() for _, parts in seats):
        each[at].append(part)
    return add([counts for counts, _ in seats]), {at: joined(parts) for at, parts in each.items()}


def _group(index: Index, found: Found, part: _Part, counts: Array) -> Group:
    acts_by_bin, said = np.split(counts, [len(index.bins)])
    rates, timeline = rates_of(said.reshape(2, -1), shown_spellings(part.words)), _timeline(index, acts_by_bin)
    return Group(
        members=part.members,
        keywords=[rate.keyword for rate in rates],
        rooms=[text for _, text in sorted(part.rooms.items())],
        score=found.verdict.score,
        pattern=shown_pattern(found.verdict.pattern, timeline, len(part.members)),
        messages=int(acts_by_bin.sum()),
        rates=rates,
        timeline=timeline,
        probability=round(found.verdict.probability, 3) if len(found.verdict.features) else None,
        reasons=list(found.reasons),
        run_on_links=usual_run_ons(part.words) or UNSET,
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
