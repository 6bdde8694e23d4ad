"""A town: rooms, people who visit them by the clock of their own zone, and their ordinary talk."""

import math
import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

from shoal.traffic.days.language import Tongue, coined

MINUTE, HOUR, DAY = 60, 3600, 86_400
MOST_MESSAGES = 20_000_000
"""They are all made in memory, where each takes about 400 bytes."""


class Saying(NamedTuple):
    """A message, at a time that is counted from the town's start."""

    at: float
    user: str
    room: str
    text: str


class Sitting(NamedTuple):
    """A spell of ordinary talk."""

    at: float
    room: str
    lines: int


@dataclass(eq=False)
class Townsperson:
    """They are most awake at the `peak` second of each day."""

    name: str
    peak: float
    homes: list[str]
    sittings: list[Sitting] = field(default_factory=list)


class Storyline(NamedTuple):
    """A campaign or an innocent habit, and who took part in it."""

    is_campaign: bool
    kinds: tuple[str, ...]
    sayings: list[Saying]

    @property
    def members(self) -> set[str]:
        return {saying.user for saying in self.sayings}


@dataclass(frozen=True)
class TownPlan:
    """`pace` is a user's mean messages a day. `wander` is the share of sittings that are not in a usual room."""

    users: int = 2000
    days: float = 3
    pace: float = 60
    rooms: int = 80
    newcomers: float = 0.25
    wander: float = 0.08
    most_homes: int = 4
    sitting: float = 8
    mentions: float = 0.25
    links: float = 0.03

    def __post_init__(self) -> None:
        if not 0 < (messages := self.users * self.days * self.pace) <= MOST_MESSAGES:
            raise ValueError(
                f"days of chat may hold from 1 to {MOST_MESSAGES:,} messages, and these would be {messages:,.0f}"
            )


class Town:
    """Storylines are written into it, and then `sayings` makes the rest of the talk."""

    def __init__(self, plan: TownPlan, rng: random.Random, tongue: Tongue) -> None:
        self.plan, self.rng, self.tongue, self.span = plan, rng, tongue, plan.days * DAY
        self.rooms = [self.new_room() for _ in range(plan.rooms)]
        slope = rng.uniform(0.6, 1.2)
        self._room_odds = list(accumulate((rank + 2) ** -slope for rank in range(plan.rooms)))
        self._hosts = [self.new_host() for _ in range(1500)]
        self.people: dict[str, Townsperson] = {}
        self.storylines: list[Storyline] = []
        self.asides: list[Saying] = []
        newcomers = int(plan.users * plan.newcomers)
        self.regulars = [self.person(plan.pace * rng.lognormvariate(-0.6, 1.1)) for _ in range(plan.users - newcomers)]
        for _ in range(newcomers):
            self.newcomer(self.any_time())

    def count(self, low: float, high: float) -> int:
        """A number between the two, with each doubling as likely as the next."""
        return round(self.scale(low, high))

    def scale(self, low: float, high: float) -> float:
        return math.exp(self.rng.uniform(math.log(low), math.log(high)))

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def coined(self, syllables: int = 4) -> str:
        return coined(self.rng, syllables)

    def new_room(self) -> str:
        return f"#{self.coined(3)}"

    def new_host(self) -> str:
        return f"{self.coined()}.example"

    def known_host(self, among: int = 1500) -> str:
        return self._hosts[self.count(1, self.scale(1, among)) - 1]

    def any_room(self) -> str:
        return self.rng.choices(self.rooms, cum_weights=self._room_odds)[0]

    def any_time(self, before_end: float = 0) -> float:
        return self.rng.uniform(0, max(0, self.span - before_end))

    def waking_time(self, person: Townsperson) -> float:
        day = self.rng.randrange(math.ceil(self.plan.days))
        return (day * DAY + self.rng.gauss(person.peak, 4 * HOUR) % DAY) % self.span

    def person(self, pace: float, since: float = 0, until: float = math.inf) -> Townsperson:
        """A new account, which sends about `pace` ordinary messages a day while it is there."""
        rng, pace = self.rng, min(pace, 12 * self.plan.pace)
        while (name := self.coined(3) + rng.choice(["", "", str(rng.randrange(100))])) in self.people:
            pass
        homes = [self.any_room() for _ in range(rng.randint(1, self.plan.most_homes))]
        self.people[name] = person = Townsperson(name, rng.gauss(18 * HOUR, 5 * HOUR), homes)
        length = 1 + self.plan.sitting * (pace / self.plan.pace) ** 0.4
        for _ in range(int(pace * self.plan.days / length * rng.uniform(0.6, 1.4) + rng.random())):
            if since <= (at := self.waking_time(person)) < until:
                room = self.any_room() if self.chance(self.plan.wander) else rng.choice(homes)
                person.sittings.append(Sitting(at, room, 1 + int(rng.expovariate(1 / (length - 0.5)))))
        return person

    def newcomer(self, at: float, room: str = "") -> Townsperson:
        """Somebody who arrives then, talks a little, and may stay for some hours."""
        person = self.person(self.plan.pace * self.scale(0.1, 1), at, at + self.scale(0.2, 24) * HOUR)
        person.sittings.append(Sitting(at, room or person.homes[0], self.count(0.6, 1 + 2 * self.plan.sitting)))
        return person

    def some_regulars(self, low: int, high: int, rooms: Sequence[str] = ()) -> list[Townsperson]:
        """From now on they also chat in the `rooms`."""
        people, share = (
            self.rng.sample(self.regulars, min(self.count(low, high), len(self.regulars))),
            self.scale(0.2, 0.7),
        )
        settled = self.rng.choice([0, 0.4, 0.8])
        for person in people if rooms else ():
            person.homes += rooms
            person.sittings = [
                each._replace(room=self.rng.choice(rooms)) if self.chance(share) else each for each in person.sittings
            ]
            for room in (each for each in rooms if self.chance(max(settled, 1 - len(person.sittings) / 4))):
                person.sittings.append(
                    Sitting(self.waking_time(person), room, self.count(2, 1 + 2 * self.plan.sitting))
                )
        return people

    def at_home(self, person: Townsperson, in_talk: float, since: float = 0, length: float = 0) -> tuple[float, str]:
        """A time, perhaps within some `length`, and a room of theirs. With the chance `in_talk`, they are chatting."""
        sittings = [each for each in person.sittings if not length or since <= each.at < since + length]
        if self.chance(in_talk) and person.sittings:
            nearest = min(person.sittings, key=lambda each: (each.at - since) % self.span)
            sitting = self.rng.choice(sittings) if sittings else nearest
            return sitting.at + self.rng.uniform(0, 50 * sitting.lines), sitting.room
        return since + self.rng.uniform(0, length) if length else self.waking_time(person), self.rng.choice(
            person.homes
        )

    def write(self, is_campaign: bool, kinds: tuple[str, ...], sayings: Iterable[Saying]) -> Storyline:
        storyline = Storyline(is_campaign, kinds, sorted(each for each in sayings if 0 <= each.at < self.span - 1))
        self.storylines += [storyline] * bool(storyline.sayings)
        return storyline

    def sayings(self) -> list[Saying]:
        """Every message, in order of time."""
        written = [each for storyline in self.storylines for each in storyline.sayings]
        return sorted(each for each in (*self._talk(), *written, *self.asides) if 0 <= each.at < self.span - 1)

    def _talk(self) -> list[Saying]:
        """People address earlier speakers and take up their words. Each has pet words, and each room subjects."""
        rng, plan, turns = self.rng, self.plan, list[tuple[str, float, str]]()
        for person in self.people.values():
            for at, room, lines in person.sittings:
                times = accumulate((4 * 70 ** rng.random() for _ in range(lines - 1)), initial=at)
                turns += [(room, each, person.name) for each in times]
        turns.sort()
        pets = {name: self.tongue.terms(3) for name in self.people}
        talk, links, subjects, first = list[Saying](), ["https://example.com"], list[str](), 0
        for (room, at, user), text in zip(turns, self.tongue.lines(len(turns)), strict=True):
            if not talk or talk[-1].room != room:
                first, subjects = len(talk), [*self.tongue.terms(20), self.coined(), self.coined(), self.new_host()]
                rng.shuffle(subjects)
            heard = talk[max(first, len(talk) - 1 - int(5 * rng.random()))] if len(talk) > first else None
            if (roll := rng.random()) < 0.15 and heard:
                text = f"{text} {rng.choice(heard.text.split())}"
            elif roll < 0.3:
                text += " " + (subjects[int(24 ** rng.random()) - 1] if roll < 0.25 else rng.choice(pets[user]))
            elif roll < 0.3 + plan.links:
                links.append(
                    rng.choice(links[-999:]) if self.chance(0.2) else f"https://{self.known_host()}/{self.coined()}"
                )
                text += " " + links[-1]
            if heard and heard.user != user and rng.random() < plan.mentions:
                text = f"{heard.user}: {text}"
            talk.append(Saying(at, user, room, text))
        return talk
