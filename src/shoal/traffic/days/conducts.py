"""How a slow campaign's accounts behave: who they are, and where and when they post, whatever they write."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from shoal.traffic.days.town import DAY, HOUR, MINUTE, Saying, Sitting, Town, Townsperson

Turns = Iterator[Saying]
"""The text of each is only what comes before the pitch."""


def _accounts(town: Town, low: int, high: int, since: float = 0, length: float = 1e9) -> list[Townsperson]:
    """New accounts, with as much ordinary talk for cover as their owner bothers to give them."""
    pace = town.plan.pace * town.scale(0.03, 1) * town.chance(0.85)
    return [town.person(pace * town.scale(0.4, 2.5), since, since + length) for _ in range(town.count(low, high))]


def _posts(town: Town, low: float, high: float) -> Callable[[], range]:
    usual, spread = town.scale(low, max(low, high)), town.rng.uniform(0, 0.5)
    return lambda: range(max(1, round(usual * town.rng.lognormvariate(0, spread))))


def _targets(town: Town) -> Callable[[], str]:
    rooms = town.rng.choice([town.rooms, town.rooms[: town.count(8, 30)], town.rng.choices(town.rooms, k=12)])
    return town.any_room if town.chance(0.6) else lambda: town.rng.choice(rooms)


def drip(town: Town, fewest: int) -> Turns:
    """Lasting accounts post now and then, all over the network."""
    posts, room, own = _posts(town, max(2.5, fewest), 35), _targets(town), town.rng.choice([0, 0, 0, 0.3, 0.5])
    for person in _accounts(town, 6, town.rng.choice([25, 40, 120])):
        for _ in posts():
            yield Saying(town.waking_time(person), person.name, person.homes[0] if town.chance(own) else room(), "")


def throwaways(town: Town, fewest: int) -> Turns:
    """Each account comes, posts once or a few times, and is gone."""
    posts, room, life = (
        _posts(town, fewest, town.rng.choice([1, 2.5])),
        _targets(town),
        town.scale(2 * MINUTE, 4 * HOUR),
    )
    pace = town.plan.pace * town.rng.choice([0, 0, 0.3, 1])
    for at in (town.any_time() for _ in range(town.count(10, 150))):
        name = town.person(pace, at - 3 * HOUR, at + life).name
        yield from (Saying(at + town.rng.uniform(0, life), name, room(), "") for _ in posts())


def sleepers(town: Town, fewest: int) -> Turns:
    """Accounts that have long chatted like anyone else all post within some hours."""
    posts, room = _posts(town, fewest, town.rng.choice([1, 6, 6])), _targets(town)
    length = min(town.scale(1, 20) * HOUR, town.span)
    start = town.any_time(length)
    for person in _accounts(town, 9, 70):
        yield from (Saying(start + town.rng.uniform(0, length), person.name, room(), "") for _ in posts())


def warmed_up(town: Town, fewest: int) -> Turns:
    """An account makes small talk in a room before it posts there."""
    most = town.count(2, 6)
    for turn in town.rng.choice([drip, throwaways])(town, max(fewest, town.rng.randint(1, 2))):
        before = turn.at - town.scale(1, 12) * MINUTE
        town.people[turn.user].sittings.append(Sitting(before, turn.room, town.rng.randint(1, most)))
        yield turn


def shifts(town: Town, fewest: int) -> Turns:
    """A few accounts work for some hours, and then others take over."""
    posts, room, length, size = _posts(town, max(2, fewest), 10), _targets(town), town.count(3, 14), town.count(2, 7)
    for start in range(0, int(town.span), length * HOUR):
        for person in _accounts(town, size - 1, size + 1, start, length * HOUR):
            yield from (Saying(start + town.rng.uniform(0, length * HOUR), person.name, room(), "") for _ in posts())


def waves(town: Town, fewest: int) -> Turns:
    """Most of the crew turns out at set hours."""
    gap, room, turnout = town.rng.choice([DAY, DAY, DAY // 2, DAY // 5]), _targets(town), town.rng.uniform(0.55, 1)
    starts = range(town.rng.randrange(int(min(gap, town.span) * 0.8)), int(town.span), gap)
    posts, length = _posts(town, max(1, max(2, fewest) / len(starts) / turnout), 3), town.scale(5 * MINUTE, 4 * HOUR)
    for person in _accounts(town, 7, 45):
        for start in (each for each in starts if town.chance(turnout)):
            yield from (Saying(start + town.rng.uniform(0, length), person.name, room(), "") for _ in posts())


def clockwork(town: Town, fewest: int) -> Turns:
    """A timer makes each account post, in any room or in a few. If each keeps to its own, they all post at once."""
    gap, rooms = (
        min(town.scale(0.25, 3) * HOUR, town.span / (fewest + 3)),
        town.rng.choices(town.rooms, k=town.count(1, 4)),
    )
    where, turnout = town.rng.choice(["any", "few", "few", "own"]), town.rng.choice([1, 1, 0.7])
    spread = town.scale(3, 60) if where == "own" or town.chance(0.3) else gap
    starts = [(beat + town.rng.random()) * gap for beat in range(-1, int(town.span / gap))]
    for person in _accounts(town, 8, 40):
        for start in (each for each in starts if town.chance(turnout)):
            room = town.rng.choice({"any": town.rooms, "few": rooms, "own": person.homes[:1]}[where])
            yield Saying(start + town.rng.uniform(0, spread), person.name, room, "")


def hijacked(town: Town, fewest: int) -> Turns:
    """Stolen accounts post in their owners' rooms, while the owners go on as before."""
    rounds, length = _posts(town, max(1, fewest / 2), 3), town.scale(MINUTE, 10 * HOUR)
    most = town.rng.choice([9, 9, 2, 1]) if fewest == 1 else 9
    for person in town.some_regulars(10, 70):
        for at in (town.any_time() for _ in rounds()):
            rooms = town.rng.sample(person.homes, min(most, len(person.homes)))
            yield from (Saying(at + town.rng.uniform(0, length), person.name, room, "") for room in rooms)


def shills(town: Town, fewest: int) -> Turns:
    """Accounts that have settled in unrelated rooms keep bringing the same thing up there."""
    posts, in_talk = _posts(town, max(5, fewest), 40), town.rng.choice([0, 0, 0.5, 1])
    for person in [town.person(town.plan.pace * town.scale(0.3, 2.5)) for _ in range(town.count(8, 40))]:
        for at, room in (town.at_home(person, in_talk) for _ in posts()):
            yield Saying(at, person.name, room, "")


def squatters(town: Town, fewest: int) -> Turns:
    """Each account is given a few rooms, to which it keeps returning."""
    posts, room, each = _posts(town, max(4, fewest), 20), _targets(town), town.rng.randint(1, 4)
    for person in [town.person(town.plan.pace * town.scale(0.1, 0.8)) for _ in range(town.count(7, 35))]:
        rooms = [room() for _ in range(each)]
        yield from (Saying(town.any_time(), person.name, town.rng.choice(rooms), "") for _ in posts())


def brigade(town: Town, fewest: int) -> Turns:
    """Outsiders keep coming to one community's rooms."""
    posts, rooms = (
        _posts(town, max(3, fewest), 12),
        town.rng.choices(town.rooms[1:25] or town.rooms, k=town.rng.randint(1, 3)),
    )
    for person in [town.person(town.plan.pace * town.scale(0.1, 1)) for _ in range(town.count(8, 45))]:
        yield from (Saying(town.waking_time(person), person.name, town.rng.choice(rooms), "") for _ in posts())


def evaders(town: Town, fewest: int) -> Turns:
    """As each account is banned from a few rooms, a new one comes to them."""
    posts, rooms = _posts(town, max(3, fewest), 8), [town.any_room() for _ in range(town.count(1, 6))]
    life, pace = town.scale(5 * MINUTE, 3 * HOUR), town.plan.pace * town.rng.choice([0, 0, 0.5])
    for at in (town.any_time() for _ in range(town.count(8, 40))):
        name = town.person(pace, at - HOUR, at + life).name
        yield from (Saying(at + town.rng.uniform(0, life), name, town.rng.choice(rooms), "") for _ in posts())


def repliers(town: Town, fewest: int) -> Turns:
    """Accounts answer whoever is talking, or else one person wherever that person goes."""
    posts, people = _posts(town, max(3, fewest), 16), town.regulars
    if town.chance(0.4):
        people = [town.person(0)]
        people[0].sittings = [Sitting(town.any_time(), town.any_room(), town.count(2, 20)) for _ in range(40)]
    sittings = [(person.name, each) for person in people[:500] for each in person.sittings]
    for person in _accounts(town, 6, 30) if sittings else ():
        for name, (at, room, _) in (town.rng.choice(sittings) for _ in posts()):
            yield Saying(at + town.scale(20, 1500), person.name, room, f"@{name} ")


def raid(town: Town, fewest: int) -> Turns:
    """New accounts flood one room, or sweep many, within minutes."""
    posts, start, length = _posts(town, max(1.5, fewest), 8), town.any_time(HOUR), town.scale(8, 600)
    room, pace = town.any_room() * town.chance(0.5), town.plan.pace * town.rng.choice([0, 0, 0, 0.1])
    for person in [town.person(pace) for _ in range(town.count(10, 120))]:
        for _ in posts():
            yield Saying(start + town.rng.uniform(0, length), person.name, room or town.any_room(), "")


class CrewConduct(NamedTuple):
    """Its accounts may `last` through the days. It is drawn as `often` as that, relative to the others."""

    turns: Callable[[Town, int], Turns]
    last: bool
    often: float = 1


CONDUCTS = {
    "drip": CrewConduct(drip, True, 2),
    "throwaways": CrewConduct(throwaways, False, 1.5),
    "sleepers": CrewConduct(sleepers, False, 1.5),
    "warmed-up": CrewConduct(warmed_up, False, 1.5),
    "shifts": CrewConduct(shifts, False),
    "waves": CrewConduct(waves, True),
    "clockwork": CrewConduct(clockwork, True, 1.5),
    "hijacked": CrewConduct(hijacked, False, 1.5),
    "shills": CrewConduct(shills, True, 1.5),
    "squatters": CrewConduct(squatters, True, 0.7),
    "brigade": CrewConduct(brigade, True, 1.5),
    "evaders": CrewConduct(evaders, False),
    "repliers": CrewConduct(repliers, True),
    "raid": CrewConduct(raid, False, 1.5),
}
