"""Crews that drift, split and pool, whose members change their names and leave the old ones to strangers."""

import itertools
from datetime import datetime

from tests.support.campaigns import crew_of, line_of
from tests.support.crews import start_of
from tests.support.desk import RAFFLE, slowly, turns

TEXTS = {"Ann": line_of("zork"), "Bob": line_of("zork"), "Cat": line_of("quux")}  # so Ann and Bob pool


class Town:
    """A person is the id that they began under. No two send the same id, but a freed name returns in other capitals."""

    def __init__(self, rng):
        self.rng, self.new_names = rng, (f"Guest{number}" for number in itertools.count())
        self.crews = {crew: crew_of(crew, 70) for crew in TEXTS}
        self.id_of = {person: person for crew in self.crews.values() for person in crew}
        self.sender = dict(self.id_of)
        self.tenures = {person.lower(): [(0, person)] for person in self.id_of}
        self.crew_of = {person: crew for crew, people in self.crews.items() for person in people}

    def chat(self, period):
        rng = self.rng
        records = turns(period, crew_of(f"fan{period % 3}x", 15), RAFFLE, 78)
        for place, crew in enumerate([rng.choice(["Ann", "Bob"]), "Cat"][: rng.choice([1, 2, 2])]):
            del (people := self.crews[crew])[: rng.randrange(4)]
            for person in rng.sample(people[:12], rng.randrange(3)):
                records += self._rename(person, start_of(period) + 4)
            ids = [self.id_of[person] for person in people[:19]]
            ids.remove(rng.choice(ids))
            stay = 11 if crew == "Cat" and rng.random() < 0.25 else 18
            records += turns(period, ids[:stay], TEXTS[crew], 26 * place)
            records += turns(period, ids[stay:], line_of("splinter"), 52)
        return records + slowly(period, [self.id_of[person] for person in self.crews["Cat"][:11]], line_of("drip"))

    def _rename(self, person, at):
        old, new = self.id_of[person], next(self.new_names)
        self._give(new, person, at)
        if self.rng.random() < 0.5 and (stranger := old.swapcase()) not in self.sender:
            self._give(stranger, stranger, at)
            self.crew_of[stranger] = self.crew_of[person]
            self.crews[self.crew_of[person]].insert(14, stranger)
        return [{"ts": at, "relay": "r0", "user": user, "same_as": old} for user in (new, old)]

    def _give(self, id, person, at):
        self.id_of[person], self.sender[id] = id, person
        self.tenures.setdefault(id.lower(), []).append((at, person))

    def erase(self, person):
        del self.id_of[person]
        self.crews = {crew: [each for each in people if each != person] for crew, people in self.crews.items()}

    def member(self, shown, end):
        name, _, until = shown.partition(" (until ")
        before = datetime.fromisoformat(until.removesuffix(")")).timestamp() if until else end
        return [person for since, person in self.tenures[name] if since < before][-1]

    def behind(self, ids):
        """Whoever sent these ids, which must be one person."""
        people = {self.sender[id] for id in ids}
        assert len(people) == 1, ids
        return people.pop()
