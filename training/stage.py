"""Background chat, and the means to write campaigns and crowds into it in its own vocabulary."""

import math
import random
import string
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from shoal.records.question import Question
from shoal.records.record import Message, encode
from shoal.records.table import Table

PERIOD_S = 900
COMMONEST = 60
"""So many of a language's words carry grammar and no subject."""


class Line(NamedTuple):
    ts: float
    room: str
    user: str
    text: str


@dataclass
class Cast:
    """Who took part in one campaign or crowd. `kinds` names each way in which it was drawn."""

    guilty: bool
    kinds: tuple[str, ...]
    members: set[str] = field(default_factory=set)


class Stage:
    """Times given to `say` run from 0 to PERIOD_S. In a longer range they are one period of it, or stretched, and in a
    shorter one they are squeezed.
    """

    def __init__(self, rng: random.Random, lines: list[Line], question: Question, casts: Sequence[Cast] = ()) -> None:
        self.rng, self.lines, self.question, self.casts = rng, list(lines), question, list(casts)
        planted = {user for cast in casts for user in cast.members}
        self._ordinary = [line for line in lines if line.user not in planted and line.text.strip()]
        sample = rng.sample(self._ordinary, min(len(self._ordinary), 30_000))
        self._tokens = [word for line in sample for word in line.text.lower().split()[:40] if word.isalpha()]
        self._ranked = [word for word, _ in Counter(self._tokens).most_common()]
        self.home = {line.user: line.room for line in self._ordinary}
        self.present: dict[str, list[str]] = defaultdict(list)
        for user, room in self.home.items():
            self.present[room].append(user)
        self._said = Counter((line.room, line.user) for line in self._ordinary)
        self._homes = list(self.home.values())
        self._unused = rng.sample(list(self.home), len(self.home))
        self._origin, self._stretch, self._strays = float(question.start), 1.0, 0.0
        self._slips = rng.uniform(0, 0.12)

    def begin(self, guilty: bool, *kinds: str) -> None:
        self.casts.append(Cast(guilty, kinds))
        self._strays = 0 if guilty else max(0, self.rng.uniform(-0.15, 0.12))
        span = self.question.end - self.question.start
        periods = span / PERIOD_S
        self._stretch = min(periods, self.rng.choice([1, periods, self.between(1, periods)]))
        self._origin = self.question.start + self.rng.uniform(0, max(0, span - self._stretch * PERIOD_S))

    def say(self, second: float, room: str, user: str, text: str, *, takes_part: bool = True) -> None:
        """Some of a crowd's messages stray into other rooms."""
        room = self.any_room() if self._strays and self.chance(self._strays) else room
        ts = self._origin + second * self._stretch
        if self.question.start <= ts < self.question.end:
            self.lines.append(Line(ts, room, user, text))
            if takes_part:
                self.casts[-1].members.add(user)

    def table(self) -> Table:
        lines = enumerate(self.lines)
        return Table.of([encode(Message(user, str(at), float(ts), room, text)) for at, (ts, room, user, text) in lines])

    # Chance

    def chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def between(self, low: float, high: float) -> float:
        """Uniform in the logarithm."""
        return math.exp(self.rng.uniform(math.log(low), math.log(high)))

    def count(self, low: int, high: int) -> int:
        return int(self.between(low, high + 1))

    def about(self, mean: float, spread: float = 0.0) -> int:
        """A Poisson count, whose mean is itself log-normal with this spread."""
        left = mean * self.rng.lognormvariate(-(spread**2) / 2, spread)
        count = 0
        while (left := left - self.rng.expovariate(1)) > 0:
            count += 1
        return count

    def zipf(self, items: Sequence[str]) -> str:
        return items[min(int(self.between(1.5, len(items) + 1.5) - 1.5), len(items) - 1)]

    def any_time(self) -> float:
        return self.rng.uniform(0, PERIOD_S)

    # People and rooms

    def newcomers(self, count: int) -> list[str]:
        return [f"{self.coined()}{self.rng.randrange(1000)}" for _ in range(count)]

    def regulars(self, count: int) -> list[str]:
        """People of the background, none of them twice. A small background may have fewer."""
        return [self._unused.pop() for _ in range(min(count, len(self._unused) // 3))]

    def any_room(self) -> str:
        """Large rooms are likelier."""
        return self.rng.choice(self._homes)

    def one_timers(self, room: str) -> float:
        """The share of the room's people who speak in it only once."""
        return sum(self._said[room, user] == 1 for user in self.present[room]) / max(len(self.present[room]), 1)

    def open_room(self, people: list[str]) -> str:
        room = f"#{self.coined()}"
        self._homes += [room] * (len(people) // 4)
        return room

    def any_line(self) -> Line:
        return self.rng.choice(self._ordinary)

    # Words

    def coined(self) -> str:
        pick = self.rng.choice
        return "".join(pick("bcdfghjklmnprstvwxz") + pick("aeiouy") for _ in range(self.rng.randint(3, 4))) + "q"

    def junk(self) -> str:
        return "".join(self.rng.choices(string.ascii_lowercase + string.digits, k=self.rng.randint(4, 10)))

    def link(self) -> str:
        host = f"{self.coined()}.example"
        return self.rng.choice([f"{host}.com", f"https://{host}", f"https://{host}/{self.junk()}", f"{host}/join"])

    def word(self, low: int = COMMONEST, high: int = 10**9) -> str:
        """A word of the background, by its rank."""
        last = len(self._ranked)
        return self._ranked[self.count(min(low, last), min(high, last)) - 1]

    def subject(self, count: int, coined: float = 0.5) -> list[str]:
        return [self.coined() if self.chance(coined) else self.word(500) for _ in range(count)]

    def sentence(self, length: int, coined: float = 0.12) -> list[str]:
        """Words as a writer with something of their own to say would mix them."""
        return [
            self.rng.choice(self._tokens)
            if self.chance(0.55)
            else self.coined()
            if self.chance(coined)
            else self.word()
            for _ in range(length)
        ]

    def _any_word(self) -> str:
        """People misspell, and use words that nobody else does."""
        return self.junk() if self.chance(self._slips) else self.rng.choice(self._tokens)

    def talk(self, subject: Sequence[str] = (), share: float = 0.2, most: int = 40) -> list[str]:
        """An ordinary message that nobody has sent yet, with this share of its words from a subject."""
        length = min(len(self.any_line().text.split()), most)
        return [self.zipf(subject) if subject and self.chance(share) else self._any_word() for _ in range(length)]
