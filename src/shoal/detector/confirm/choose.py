"""From verdicts to groups. Many candidates are versions or parts of one campaign, and it is reported once."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import chain

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from shoal.arrays import Array
from shoal.arrays.runs import distinct, is_in, ranges
from shoal.detector.chance import sigmas
from shoal.detector.confirm.profile import ALONE, MINORITY, MOST, PHRASE, SAME_SCRIPT
from shoal.detector.confirm.verdict import FEWEST_ON_ROUTE, SHOWN_ROOMS, SHOWN_WORDS, Found, Verdict
from shoal.detector.everyday import is_everyday
from shoal.detector.index.bins import MAX_BINS
from shoal.detector.index.tokens import is_address
from shoal.detector.judge.features import NAMES

SAME_GROUP = 0.7
"""The share of members in common that makes two candidates one. Groups that merely overlap have up to half."""
BORROWED = 0.5
"""A candidate with more of its acts in better groups was judged on their evidence, and has none against its others."""
SURE = 0.9
"""The probability from which the judge's word on a campaign or a crowd is beyond doubt."""
DOUBT_POWER = 4
"""A blend of two campaigns is larger than either, so doubt must count for more than size."""
FEWEST_MISSED = 4.5
"""A word is a crew's own only if the others, had they its script, would have said it this often."""
LINK_BOND = 0.3
"""A link joins two groups when this share of each one's acts hold it."""
STRAY_USES = 0.25
"""Nor may anyone else say it more than this share as often as the lesser of them does."""
IN_TOW, ELSEWHEN = 0.5, 7
"""Two groups tour together if this share of one's stops follow the other's, beyond those that do so many bins later."""
IN_TOW_SIGMAS = 3.5
"""They must also meet this far more often than two groups that are merely out at the same time."""
OTHER_SCRIPTS, FEWEST_SHARED = 0.3, 2
"""Accounts keep to a playbook if this share of their other messages are scripted. Its lines share so many members."""
CLEAR_ANCHOR, ANCHOR_SLACK = 0.9, 0.01
_IN_STEP, _SHARED_WORDS, _SCRIPTS = map(NAMES.index, ("same_seconds", "shared_words", "other_scripts"))
_HABITS = [NAMES.index(name) for name in ("repeats", "roaming", "devotion")]
SAME_HABITS = 1.5
"""Groups whose links differ only in their ends are one if they also behave alike, within this factor."""
_ROUNDING = 1e-6


def accepted_among(verdicts: Sequence[Verdict], threshold: float) -> list[Verdict]:
    """A doubtful candidate is none if it is only a slice of a crowd, since one slice may look bad by chance."""
    crowds = {one.candidate: one.size for one in verdicts if one.probability < 1 - SURE and not one.is_raid}

    def is_slice(one: Verdict) -> bool:
        return any(crowds.get(other, 0) >= 2 * one.size for other in one.others[one.borrowed >= MOST].tolist())

    return [one for one in verdicts if one.probability >= threshold and (one.probability >= SURE or not is_slice(one))]


def distinct_groups(verdicts: Sequence[Verdict], before: Sequence[Verdict] = ()) -> list[Verdict]:
    """Of candidates that came to much the same people, the first, and none that repeats one from `before`."""
    kept = {one.candidate: (one, set(one.words.tolist())) for one in before}
    for verdict in verdicts:
        words = set(verdict.words.tolist())
        shared = zip(verdict.others.tolist(), verdict.common.tolist(), strict=True)
        if not _repeats(verdict, words, [(*kept[other], common) for other, common in shared if other in kept]):
            kept[verdict.candidate] = verdict, words
    return [verdict for verdict, _ in kept.values()][len(before) :]


def best_first(verdicts: Sequence[Verdict]) -> list[Verdict]:
    """Words explain more than moments do, and a candidate that would still come apart gives way to its parts.

    Crews with scripts of their own come before the candidate that holds them.
    """
    by_number = {one.candidate: one for one in verdicts if one.pattern != "conversation"}

    def parts_among(whole: Verdict, among: Array) -> list[Verdict]:
        shared = zip(whole.others[among].tolist(), whole.common[among].tolist(), strict=True)
        return [part for other, common in shared if (part := by_number.get(other)) and _is_part(whole, part, common)]

    def rank(one: Verdict) -> tuple[bool, bool, float]:
        blend = any(_dilutes(one, part) for part in parts_among(one, one.common >= MINORITY * one.size))
        return one.pattern == "timing", one.divisible or blend, -(one.probability**DOUBT_POWER) * one.strength

    ranks, ranked = {one.candidate: rank(one) for one in verdicts}, dict[int, Verdict]()

    def order(one: Verdict) -> tuple[bool, bool, float]:
        return ranks[one.candidate]

    def place(whole: Verdict) -> None:
        if whole.candidate in ranked:
            return
        crews = [part for part in parts_among(whole, whole.confined) if _has_own_script(whole, part)]
        for crew in distinct_groups(sorted(crews, key=order)):
            place(crew)
        ranked[whole.candidate] = whole

    for one in sorted(verdicts, key=order):
        place(one)
    return list(ranked.values())


def _is_part(whole: Verdict, part: Verdict, common: int) -> bool:
    return common >= MOST * part.size and part.probability >= MOST * whole.probability


def _dilutes(whole: Verdict, part: Verdict) -> bool:
    """Whether the whole only adds people who lack the word that marks out the part, or its waves and words.

    People who say as many of the same words in its place are no dilution: they draw on one pool.
    """
    less_marked = (
        part.anchor >= CLEAR_ANCHOR and whole.anchor < part.anchor - ANCHOR_SLACK and not _one_pool(whole, part)
    )
    out_of_step = (
        part.pattern == "lockstep"
        and whole.features[_IN_STEP] < SAME_GROUP * part.features[_IN_STEP]
        and whole.features[_SHARED_WORDS] < MOST * part.features[_SHARED_WORDS]
    )
    return bool(less_marked or out_of_step) and whole.repeats < SAME_HABITS * part.repeats


def _one_pool(whole: Verdict, part: Verdict) -> bool:
    as_many = whole.said[0].sum() >= (1 - ANCHOR_SLACK) * part.said[0].sum()
    return bool(as_many and is_in(whole.words, part.words).all())


def _has_own_script(whole: Verdict, part: Verdict) -> bool:
    """Whether some plain words of the part's script are all that the rest of the whole has of it."""
    rest = whole.share - part.share
    if whole.linked or whole.size <= part.size or rest <= 0 or part.features[_SHARED_WORDS] < PHRASE:
        return False
    (inside, ours), in_whole = part.said, dict(zip(whole.words.tolist(), whole.said[0].tolist(), strict=True))
    unlisted = float(len(whole.words) == SHOWN_WORDS)
    most = np.array([in_whole.get(word, unlisted) for word in part.words.tolist()]) * whole.share
    in_rest = np.minimum(most, inside * part.share / ours) - inside * part.share
    expected = inside * whole.size * whole.repeats * rest / whole.share
    own = inside[(in_rest <= MINORITY * inside * min(rest, part.share)) & (expected >= FEWEST_MISSED)]
    return bool(own @ own > max(ALONE, (1 - SAME_SCRIPT) * inside @ inside))


def _repeats(verdict: Verdict, words: set[int], others: list[tuple[Verdict, set[int], int]]) -> bool:
    """Whether its people or its acts are mostly in other groups, or it swallows groups that have its keywords."""
    others = [each for each in others if words & each[1] or not _is_side_flood(verdict, each[0])]
    if all(_is_another_line(verdict, words, *each) for each in others):
        return False
    if sum(common for _, _, common in others) > SAME_GROUP * verdict.size:
        return True
    borrowed = dict(zip(verdict.others.tolist(), verdict.borrowed.tolist(), strict=False))  # a rejection has none
    if sum(borrowed.get(other.candidate, 0) for other, _, _ in others) > BORROWED:
        return True
    alike = [(other, common) for other, theirs, common in others if not words or words & theirs]
    return sum(common / min(verdict.size, other.size) for other, common in alike) > SAME_GROUP


def _has_playbook(verdict: Verdict) -> bool:
    loose = verdict.pattern in ("steady", "flood") and not verdict.rejected
    return loose and bool(verdict.features[_SCRIPTS] >= OTHER_SCRIPTS)


def _is_another_line(verdict: Verdict, words: set[int], other: Verdict, theirs: set[int], common: int) -> bool:
    """Whether both are lines of a playbook, and this one has words and people of its own."""
    is_new = common < verdict.size and 2 * len(words & theirs) <= len(words)
    return is_new and _has_playbook(verdict) and _has_playbook(other)


def _is_side_flood(flood: Verdict, host: Verdict) -> bool:
    """A few of a group's members flood on their own. At the range's edge, that is rather a wave cut short."""
    few = flood.size <= MINORITY * host.size
    return (flood.pattern, host.pattern) == ("flood", "lockstep") and few and not flood.at_edge


def campaigns_of(accepted: Sequence[Verdict]) -> list[list[Verdict]]:
    """Groups that push one link, tour the same rooms or share a playbook are one campaign.

    Two that each keep their own waves were parted on that evidence, and stay apart.
    """
    groups = distinct_groups(best_first([one for one in accepted if not one.is_raid]))
    pairs: list[tuple[int, int]] = []
    for bound in chain(_by_link(groups), _by_site(groups), _by_route(groups), _by_playbook(groups)):
        if loose := [at for at in bound if groups[at].pattern != "lockstep"]:
            pairs += [(loose[0], at) for at in (bound[0], *loose)]
    bonds = scipy.sparse.coo_array(
        (np.ones(len(pairs), bool), np.array(pairs, int).reshape(-1, 2).T), shape=(len(groups), len(groups))
    )
    campaigns = defaultdict(list)
    for group, label in zip(groups, connected_components(bonds, directed=False)[1] if groups else [], strict=True):
        campaigns[label].append(group)
    return reduce(_with_raid, (one for one in accepted if one.is_one_crew), list(campaigns.values()))


def _with_raid(campaigns: list[list[Verdict]], raid: Verdict) -> list[list[Verdict]]:
    """A raid whose accounts mix its lines takes in the groups that are mostly those accounts, and speaks for them.

    It does not if it is more doubtful than they, adds nobody, or adds only a few who lack a group's link. Nor would it
    blend groups that differ: they keep waves of their own, or push links and share no account.
    """
    common = dict(zip(raid.others.tolist(), raid.common.tolist(), strict=True))

    def held(parts: list[Verdict]) -> int:
        return sum(common.get(part.candidate, 0) for part in parts)

    def beyond(part: Verdict) -> Verdict:
        own = 1 - float(part.borrowed[part.others == raid.candidate].sum())
        return part._replace(share=own * part.share, score=own * part.score)

    lines, rest = list[list[Verdict]](), list[list[Verdict]]()
    for parts in campaigns:
        (lines if 2 * held(parts) > sum(part.size for part in parts) else rest).append(parts)
    taken = [part for parts in lines for part in parts]
    keep_waves = len(lines) > 1 and any(part.pattern == "lockstep" for part in taken)
    differ = keep_waves or not _all_meet([parts for parts in lines if parts[0].linked])
    is_doubtful = any(raid.probability < min(SURE, part.probability) for part in taken)
    is_held = any(held([part]) >= (MOST if part.linked else 1) * raid.size for part in taken)
    if is_doubtful or is_held or differ or sum(map(held, rest)) > MINORITY * raid.size:
        return campaigns
    return [*rest, [raid, *(part for part in map(beyond, taken) if part.share)]]


def _all_meet(campaigns: list[list[Verdict]]) -> bool:
    """Whether the first shares accounts with each of the others."""
    met = {other for parts in campaigns[:1] for part in parts for other in part.others.tolist()}
    return all(any(part.candidate in met for part in parts) for parts in campaigns[1:])


def _by_link(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    shares: dict[int, dict[int, float]] = defaultdict(dict)
    for at, group in enumerate(groups):
        pushed = is_address(group.words) & (group.said[0] >= LINK_BOND) & ~is_everyday(group.words)
        for link, ours in zip(group.words[pushed].tolist(), group.said[1][pushed].tolist(), strict=True):
            shares[link][at] = ours
    for each in shares.values():
        if len(each) > 1 and 1 - sum(each.values()) <= STRAY_USES * min(each.values()):
            yield list(each)


def _by_site(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    """Enough pairs to join all that share a site and behave alike, without trying every pair.

    Habits are put on a grid whose step is SAME_HABITS, so all in one cell are alike. Each group is then bound to a
    cell if it is near any loose group in it. One that keeps its own waves takes in only those that rank below it.
    """
    by_site = defaultdict(list)
    for at, group in enumerate(groups):
        by_site[group.site].append(at)
    for sharing in (np.array(each) for site, each in by_site.items() if site and len(each) > 1):
        from scipy.spatial import KDTree  # slow to load, and most ranges have no such site

        habits = np.array([groups[at].features[_HABITS] for at in sharing], np.float64)
        steps = np.log(np.maximum(habits, np.finfo(np.float32).tiny)) / np.log(SAME_HABITS * (1 + _ROUNDING))
        loose = np.flatnonzero([groups[at].pattern != "lockstep" for at in sharing])
        cells, cell = np.unique(np.floor(steps[loose]), axis=0, return_inverse=True)
        for inside in (loose[cell == each] for each in range(len(cells))):
            tree = KDTree(np.unique(steps[inside], axis=0))
            is_near = np.isfinite(tree.query(steps, p=np.inf, distance_upper_bound=1)[0])
            for at in np.flatnonzero(is_near).tolist():
                is_loose = groups[sharing[at]].pattern != "lockstep"
                if is_loose or (np.abs(steps[inside[inside > at]] - steps[at]).max(1) < 1).any():
                    yield [int(sharing[at]), int(sharing[inside[0]])]


def _by_route(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    """One role asks and another answers, in the same rooms and within a bin or so."""
    touring = np.flatnonzero([len(group.route) for group in groups])
    if len(touring) < 2:
        return
    lengths = np.array([len(groups[at].route) for at in touring.tolist()])
    stops = np.concatenate([groups[at].route for at in touring.tolist()]).astype(np.int64)
    order = np.argsort(stops)
    stops, group = stops[order], np.repeat(np.arange(len(touring)), lengths)[order]

    def followed(bins_later: int) -> scipy.sparse.csr_array:
        """For two groups: how often the first is at a stop just after the second, had it come so many bins later."""
        first, end = np.searchsorted(stops, stops + bins_later + np.array([[-1], [1]]))
        pairs = np.repeat(group, end - first), group[ranges(first, end - first)]
        return scipy.sparse.csr_array((np.ones(len(pairs[0]), np.int32), pairs), shape=(len(touring), len(touring)))

    met = followed(0)
    beyond_chance = (met - followed(ELSEWHEN).maximum(followed(-ELSEWHEN))).tocoo()
    enough = beyond_chance.data >= np.maximum(FEWEST_ON_ROUTE - 1, IN_TOW * lengths)[beyond_chance.row]
    if not enough.any():
        return
    follower, leader = (side[enough] for side in beyond_chance.coords)
    tours = [groups[at] for at in touring.tolist()]
    by_habit = [
        _meetings_by_habit(tours[one].route, tours[other].route) for one, other in zip(follower, leader, strict=True)
    ]
    by_chance = np.maximum(_meetings_by_chance(tours, follower, leader), by_habit)
    surprise = sigmas(np.minimum(met[follower, leader], lengths[follower]), lengths[follower], by_chance)
    yield from touring[np.column_stack([follower, leader])[surprise > IN_TOW_SIGMAS]].tolist()


def _meetings_by_chance(groups: list[Verdict], follower: Array, leader: Array) -> Array:
    """For pairs of groups, the share of the follower's stops at which they would meet if both just sprayed rooms."""
    by_bin = np.array([np.bincount(group.route % MAX_BINS, minlength=MAX_BINS) for group in groups])
    just_before = by_bin + np.pad(by_bin, ((0, 0), (1, 0)))[:, :-1]
    at_one_time = sum(by_bin[follower, at] * just_before[leader, at] for at in range(MAX_BINS))
    room_share = np.array([group.room_share for group in groups])
    return np.asarray(np.minimum(room_share[follower], room_share[leader]) * at_one_time / by_bin.sum(1)[follower])


def _meetings_by_habit(follower: Array, leader: Array) -> float:
    """The same for two routes, if the leader kept its rooms and its times, but came to any of them at any of those."""
    (room, bin_), (its_room, its_bin) = (np.divmod(route.astype(np.int64), MAX_BINS) for route in (follower, leader))
    lag = bin_[:, None] - its_bin
    is_out = ((lag == 0) | (lag == 1)).mean(1)
    return float(np.minimum((room[:, None] == its_room).sum(1) * is_out, 1 - _ROUNDING).mean())


def _by_playbook(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    """Each line of a playbook is a group of its own, and the same accounts say several."""
    place = {group.candidate: at for at, group in enumerate(groups) if _has_playbook(group)}
    for at in place.values():
        for other in groups[at].others[groups[at].common >= FEWEST_SHARED].tolist():
            if other in place:
                yield [place[other], at]


def _strongest(part: Verdict, most: int) -> Array:
    """So many of its words, in order, and with the links that it pushes."""
    if len(part.words) <= most:
        return part.words
    return np.asarray(part.words[np.sort(np.argsort(~part.is_pushed, kind="stable")[:most])])


def found(parts: Sequence[Verdict], acts: Sequence[Array]) -> Found:
    """Given each part's acts on this seat. The first part speaks for the whole."""
    words = np.concatenate([_strongest(part, max(SHOWN_WORDS // len(parts), 1)) for part in parts])
    rooms = np.concatenate([part.rooms for part in parts])
    whole = parts[0]._replace(
        words=np.array(list(dict.fromkeys(words.tolist()))[:SHOWN_WORDS], np.uint64),
        rooms=np.array(list(dict.fromkeys(rooms.tolist()))[:SHOWN_ROOMS], np.uint64),
        score=round(sum(part.score for part in parts), 1),
    )
    return Found(whole, parts, distinct(np.concatenate(acts)))
