"""A town's days as sightings, with their truth."""

import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import msgspec

from shoal.records.record import stable_hash
from shoal.traffic.days.campaigns import campaign
from shoal.traffic.days.habits import habit
from shoal.traffic.days.language import Tongue, invented_text
from shoal.traffic.days.town import Saying, Storyline, Town, TownPlan
from shoal.traffic.network import relay_name
from shoal.traffic.scenario import DEFAULT_START
from shoal.traffic.truth import Decoy, Planted, Truth

SEEN_TWICE_IN = 10
"""One user in this many is seen by a second relay."""


@dataclass(frozen=True)
class DaysOfChat:
    """`sayings` are in order of time, which they count from `start`."""

    start: int
    end: int
    sayings: list[Saying]
    storylines: list[Storyline]

    @classmethod
    def drawn(cls, plan: TownPlan, seed: int, campaigns: int, habits: int, start: int = DEFAULT_START) -> "DaysOfChat":
        """In invented sentences. The same arguments give the same chat."""
        rng = random.Random(f"days {seed}")
        return cls.of(Town(plan, rng, Tongue(rng, invented_text(rng, english=0.8))), campaigns, habits, start)

    @classmethod
    def of(cls, town: Town, campaigns: int = 0, habits: int = 0, start: int = DEFAULT_START) -> "DaysOfChat":
        """The town's talk, with so many more storylines of random kinds."""
        for _ in range(habits):
            habit(town)
        for _ in range(campaigns):
            campaign(town)
        return cls(start, start + round(town.span), town.sayings(), town.storylines)

    def sightings(self, relay: int = 0, relays: int = 1) -> Iterator[bytes]:
        """What one of so many relays sends, as JSON lines in order of time."""
        seen, name = {user for user in _users(self.sayings) if relay in _relays_of(user, relays)}, relay_name(relay)
        for number, (at, user, room, text) in enumerate(self.sayings):
            if user in seen:
                ts = round(self.start + at, 3)
                record = {"id": f"{number:x}", "ts": ts, "relay": name, "room": room, "user": user, "text": text}
                yield msgspec.json.encode(record) + b"\n"

    def truth(self) -> Truth:
        users = len(_users(self.sayings))
        truth = Truth(
            start=self.start, end=self.end, unique_messages=len(self.sayings), users=users, groups=[], decoys=[]
        )
        for number, storyline in enumerate(self.storylines):
            kind, members = "/".join(storyline.kinds), sorted(storyline.members)
            if storyline.is_campaign:
                truth.groups.append(Planted(f"{kind}-{number}", kind, members, "hard"))
            else:
                truth.decoys.append(Decoy(f"{kind}-{number}", kind, members))
        return truth


def _users(sayings: Iterable[Saying]) -> set[str]:
    return {each.user for each in sayings}


def _relays_of(user: str, relays: int) -> tuple[int, int]:
    lot, first = divmod(stable_hash(user), relays)
    return first, (first + (lot % SEEN_TWICE_IN == 0)) % relays
