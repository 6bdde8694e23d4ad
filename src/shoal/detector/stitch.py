"""One group for each campaign, from what the parts of a long range and the whole of it found. Runs on the root."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET

from shoal.arrays import Array
from shoal.detector.confirm.profile import LONG_TEXT, PHRASE, RARE, SAME_SCRIPT
from shoal.detector.everyday import is_everyday
from shoal.detector.findings import Group
from shoal.detector.index.tokens import is_address, word_of
from shoal.records.keywords import ADDRESS, keyword_hash

SAME_PEOPLE = 0.7
"""Two finds are of one crew at this member F1, and a crew is nothing new if others hold this share of it."""
SAME_KEYWORDS = 0.6
"""The share of the shorter list of keywords that the other holds."""
SELDOM = 1 / 3
"""Whoever is in a smaller share of a crew's finds may have been there by chance, or be another crew's."""
SHOWN_WORDS, SHOWN_ROOMS = 20, 10


class _Find(NamedTuple):
    """`part` is None for the whole range."""

    part: int | None
    group: Group
    number: int


@dataclass(eq=False)
class _Stitched:
    finds: list[_Find] = field(default_factory=list)
    members: set[str] = field(default_factory=set)
    words: set[int] = field(default_factory=set)

    @property
    def parts(self) -> set[int]:
        return {find.part for find in self.finds if find.part is not None}


def stitched(whole: list[Group], parts: list[list[Group]]) -> list[tuple[Group, list[int]]]:
    """Strongest first, each with the numbers of its finds, which count through the whole and then through the parts.
    Those include any other find in which some of its members post its link or its words.

    The groups have yet to be counted: their messages, rates and timelines are those of one find.
    """
    given = [(None, group) for group in whole] + [(at, group) for at, groups in enumerate(parts) for group in groups]
    finds = [_Find(part, group, number) for number, (part, group) in enumerate(given)]
    crews = _crews(finds[len(whole) :] + finds[: len(whole)])
    campaigns: list[_Stitched] = []
    holding: dict[object, list[_Stitched]] = defaultdict(list)
    for crew in sorted(crews, key=lambda crew: (-len(crew.parts), -len(crew.members))):
        near = dict.fromkeys(one for key in [*sorted(crew.members), *sorted(crew.words)] for one in holding[key])
        if (campaign := _campaign_of(crew, list(near))) is None:
            continue
        if not campaign.finds:
            campaigns.append(campaign)
        for key in [*(crew.members - campaign.members), *(crew.words - campaign.words)]:
            holding[key].append(campaign)
        campaign.finds += crew.finds
        campaign.members |= crew.members
        campaign.words |= crew.words
    numbers = {campaign: {find.number for find in campaign.finds} for campaign in campaigns}
    for find in (each for each in finds if each.group.probability is not None):
        words = set(map(keyword_hash, find.group.keywords))
        for campaign in {one for member in find.group.members for one in holding[member]}:
            if _says_the_same(words, campaign.words):
                numbers[campaign].add(find.number)
    groups = [(_group(campaign), sorted(numbers[campaign])) for campaign in campaigns]
    return sorted(groups, key=lambda each: (-each[0].score, each[0].members))


def _says_the_same(ours: set[int], theirs: set[int]) -> bool:
    shared = ours & theirs
    return any(word & ADDRESS for word in shared) or len(shared) >= max(PHRASE, SAME_KEYWORDS * len(ours))


def _crews(finds: list[_Find]) -> list[_Stitched]:
    """Finds with much the same people, whatever they said. Each is compared with a crew's first, so none drifts."""
    crews: list[_Stitched] = []
    founded: dict[str, list[_Stitched]] = defaultdict(list)
    for find in finds:
        members = find.group.members
        common = Counter(crew for member in members for crew in founded[member])
        f1 = {crew: 2 * count / (len(members) + len(crew.finds[0].group.members)) for crew, count in common.items()}
        crew = max(f1, key=f1.__getitem__, default=_Stitched())
        if f1.get(crew, 0) < SAME_PEOPLE:
            crews.append(crew := _Stitched())
            for member in members:
                founded[member].append(crew)
        crew.finds.append(find)
    in_parts = {member for find in finds if find.part is not None for member in find.group.members}
    for crew in crews:
        votes = [find.group for find in crew.finds if find.part is not None]
        times = Counter(member for group in votes for member in group.members)
        crew.members = {member for member, count in times.items() if count >= SELDOM * len(votes)}
    regulars = {member for crew in crews for member in crew.members}
    for crew in crews:
        votes = [find.group for find in crew.finds if find.part is not None]
        crew.members |= {member for group in filter(_is_no_chance, votes) for member in group.members} - regulars
        # The whole range blends crews more often than its parts do, so it only adds those whom no part saw.
        slow = {member for find in crew.finds if find.part is None for member in find.group.members}
        crew.members |= slow - in_parts if votes else slow
        crew.words = {keyword_hash(word) for find in crew.finds for word in find.group.keywords}
    return crews


def _is_no_chance(find: Group) -> bool:
    """Whether being in it once is enough, since its members post a link or a script, or post again and again."""
    has_link = any(keyword_hash(word) & ADDRESS for word in find.keywords)
    return has_link or len(find.keywords) >= PHRASE or (bool(find.keywords) and find.messages > 2 * len(find.members))


def _campaign_of(crew: _Stitched, near: list[_Stitched]) -> _Stitched | None:
    """The campaign that the crew belongs to, which may be a new one. None if it is a blend of known ones."""
    alike = [one for one in near if one.words & crew.words or not (one.words and crew.words)]
    known = SAME_PEOPLE * len(crew.members)
    for one in alike:
        if len(crew.members & one.members) >= known:
            return one
    if sum(any(member in one.members for one in alike) for member in crew.members) >= known:
        return None
    return next((one for one in alike if _take_turns(crew, one)), _Stitched())


def _take_turns(crew: _Stitched, other: _Stitched) -> bool:
    """Whether they run one script, and were not told apart in most of the parts that hold the rarer."""
    shared, shorter = len(crew.words & other.words), min(len(crew.words), len(other.words))
    if shared < SAME_KEYWORDS * shorter or 2 * len(crew.parts & other.parts) > len(crew.parts):
        return False
    alike = shorter >= SHOWN_WORDS or (_has_script_of(crew, other) and _has_script_of(other, crew))
    if alike and shared >= LONG_TEXT:
        return True
    ours, theirs = _seldom_words(crew), _seldom_words(other)
    seldom = np.intersect1d(ours, theirs)
    rare = seldom[~is_everyday(seldom)]
    if is_address(ours).any() and is_address(theirs).any():
        return bool(is_address(rare).any())
    return alike and (len(rare) > 0 or len(seldom) >= PHRASE)


def _has_script_of(crew: _Stitched, other: _Stitched) -> bool:
    rates = [rate for find in crew.finds for rate in find.group.rates]
    shared = sum(rate.members for rate in rates if keyword_hash(rate.keyword) in other.words)
    return shared > SAME_SCRIPT * sum(rate.members for rate in rates)


def _seldom_words(crew: _Stitched) -> Array:
    rates = (rate for find in crew.finds for rate in find.group.rates)
    return word_of(np.array([keyword_hash(rate.keyword) for rate in rates if rate.background <= RARE], np.uint64))


def _group(campaign: _Stitched) -> Group:
    """The parts and the whole count the same messages, so the score, words and rooms are from whichever saw more."""
    sides = [[find.group for find in campaign.finds if (find.part is None) == is_whole] for is_whole in (False, True)]
    patterns = Counter(group.pattern for group in sides[0] or sides[1])  # wide bins make any pattern look steady
    groups = max(sides, key=lambda side: (sum(group.messages for group in side), len(side)))
    rooms: Counter[str] = Counter()
    for group in groups:
        rooms.update({room: group.messages // place for place, room in enumerate(group.rooms, 1)})
    clearest = max(sides[0] or sides[1], key=lambda group: (patterns[group.pattern], group.score))
    return msgspec.structs.replace(
        clearest,
        reasons=[f"{extent_of(clearest)}: {reason}" for reason in clearest.reasons],
        members=sorted(campaign.members),
        keywords=_keywords(groups),
        run_on_links=sorted({link for group in groups for link in group.run_on_links or ()}) or UNSET,
        rooms=[room for room, _ in rooms.most_common(SHOWN_ROOMS)],
        score=round(sum(group.score for group in groups), 1),
    )


def extent_of(find: Group) -> str:
    """What one find's reasons are true of."""
    return f"Where it is clearest, with {len(find.members):,} members and {find.messages:,} messages"


def _keywords(groups: list[Group]) -> list[str]:
    """Those that are high in the most lists come first. A link stays if its lists stand for most of the messages."""
    spelled: dict[int, str] = {}
    standing, messages = Counter[int](), Counter[int]()
    for group in groups:
        for place, keyword in enumerate(group.keywords):
            spelled.setdefault(word := keyword_hash(keyword), keyword)
            standing[word] += 2 * SHOWN_WORDS - place
            messages[word] += group.messages * bool(word & ADDRESS)
    ranked, in_all = [word for word, _ in standing.most_common()], sum(group.messages for group in groups)
    kept = sorted(ranked, key=lambda word: 2 * messages[word] <= in_all)[:SHOWN_WORDS]
    return [spelled[word] for word in ranked if word in kept]
