"""Chooses the planted groups, who stay for good, an event's attackers, and the innocent crowds of each period."""

from dataclasses import dataclass, replace
from itertools import cycle, islice

import numpy as np

from shoal.traffic.chance import About, Chance, Ints
from shoal.traffic.population import Population
from shoal.traffic.scenario import EVENT_ROOMS, RAID_S, Scenario
from shoal.traffic.spelling import CHEERS, COMMON, FIRST_CHEER, mention
from shoal.traffic.styles import DECOYS, KINDS, Style

RARE_RANKS = (20_000, 400_000)
ORDINARY_RANKS = (len(COMMON), 1_500)
ATTACK_EVERY_S, USERS_AN_ATTACK = 30, 400


@dataclass(frozen=True)
class Troupe:
    """A group or a decoy. Troupes with the same `clock` take their turns at the same moments.

    One that strikes `once` takes a single turn, which begins at that second.
    """

    name: str
    kind: str
    style: Style
    members: Ints
    pool: Ints
    room: int
    clock: int
    once: int | None = None


def draw_pool(style: Style, random: np.random.Generator) -> Ints:
    """A style's keywords. A verbatim text reads like a sentence: every other word is a common one."""
    if style.words == "cheers":
        return FIRST_CHEER + random.choice(len(CHEERS), style.pool, replace=False)
    if style.words in ("none", "nickname"):
        return np.empty(0, np.int64)
    low, high = RARE_RANKS if style.words == "rare" else ORDINARY_RANKS
    pool = low + random.choice(high - low, style.pool, replace=False)
    if style.verbatim:
        pool[1::2] = random.choice(FIRST_CHEER, style.pool // 2, replace=False)
    return pool


def plant_groups(scenario: Scenario, chance: Chance) -> list[Troupe]:
    random = chance.stream(About.CAST)
    lineup = _lineup(scenario)
    needed = sum(size for _, size, _ in lineup)
    if needed > scenario.users:
        raise ValueError(f"{len(lineup)} groups need {needed:,} users, and there are only {scenario.users:,}")
    recruits = iter(random.choice(scenario.users, needed, replace=False))
    groups: list[Troupe] = []
    for index, (kind, size, is_twin) in enumerate(lineup):
        style = KINDS[kind]
        members = np.fromiter(recruits, np.int64, size)
        room = int(scenario.room_count ** random.random()) - 1
        group = Troupe(f"{kind}-{index}", kind, style, members, draw_pool(style, random), room, index)
        groups.append(_as_twin(group, groups[-1]) if is_twin else group)
    return groups + _attacks(scenario, groups, chance.stream(About.EVENT))


def _attacks(scenario: Scenario, groups: list[Troupe], random: np.random.Generator) -> list[Troupe]:
    """A great raid in the middle of the event, and small raids and floods throughout. Half of those hit its rooms."""
    if not (span := scenario.event_span):
        return []
    plans = [("raid", scenario.raider_count, 0, span.start + (len(span) - RAID_S) // 2)]
    for number in range(min(len(span) // ATTACK_EVERY_S, scenario.users // USERS_AN_ATTACK)):
        kind, size = ("raid", "flood")[number % 2], scenario.sizes[number % len(scenario.sizes)]
        room = random.integers(EVENT_ROOMS if number % 4 < 2 else scenario.room_count)
        once = span.start + random.integers(len(span) - KINDS[kind].spread_s + 1)
        plans.append((kind, min(size, _largest(scenario)), int(room), int(once)))
    is_free = np.ones(scenario.users, bool)
    for group in groups:
        is_free[group.members] = False
    ends = np.cumsum([size for _, size, _, _ in plans])
    if ends[-1] > is_free.sum():
        raise ValueError(f"the event's attacks need {ends[-1]:,} users, and only {is_free.sum():,} are in no group")
    crews = np.split(random.choice(np.flatnonzero(is_free), ends[-1], replace=False), ends[:-1])
    return [
        Troupe(f"event-{kind}-{number}", kind, KINDS[kind], crew, draw_pool(KINDS[kind], random), room, 0, once)
        for number, ((kind, _, room, once), crew) in enumerate(zip(plans, crews, strict=True))
    ]


def _largest(scenario: Scenario) -> int:
    """Small networks get small groups."""
    return max(20, scenario.users // 80)


def _lineup(scenario: Scenario) -> list[tuple[str, int, bool]]:
    """Each group's kind, its size, and whether it is the twin of the one before."""
    # A kind must not meet the same size each time that it comes round.
    skip = len(scenario.kinds) % len(scenario.sizes) == 0
    lineup = []
    for index, kind in enumerate(islice(cycle(scenario.kinds), scenario.group_count)):
        size = scenario.sizes[(index + skip * (index // len(scenario.kinds))) % len(scenario.sizes)]
        size = min(size, _largest(scenario)) if scenario.sizes == Scenario.sizes else size
        lineup.append((kind, size, False))
        if KINDS[kind].twin_shares:
            lineup.append((kind, size, True))
    return lineup[: scenario.group_count]


def _as_twin(group: Troupe, first: Troupe) -> Troupe:
    if group.style.twin_shares == "words":
        return replace(group, pool=first.pool)
    if group.style.twin_shares == "times":
        return replace(group, clock=first.clock)
    shared = len(group.members) // 3
    return replace(group, members=np.concatenate([first.members[:shared], group.members[shared:]]))


def gather_decoys(people: Population, puppets: Ints, chance: Chance, period: int) -> list[Troupe]:
    random = chance.stream(About.DECOY, period)
    room_sizes = np.diff(people.room_starts)
    decoys = []
    for kind, crowd in DECOYS.items():
        size = min(max(round(crowd.share * people.users), crowd.least), crowd.most)
        room = int(random.integers(max(1, int(np.sum(room_sizes >= 1.5 * size)))))
        first, count = (0, people.users)
        if crowd.style.where == "one room":
            first, count = int(people.room_starts[room]), int(room_sizes[room])
        members = first + random.choice(count, min(size, count), replace=False)
        members = members[~np.isin(members, puppets, kind="sort")]
        pool = draw_pool(crowd.style, random)
        if crowd.style.words == "nickname":
            pool, members = mention(members[:1]), members[1:]
        decoys.append(Troupe(f"{kind}-{period}", kind, crowd.style, members, pool, room, int(random.integers(1 << 62))))
    return decoys
