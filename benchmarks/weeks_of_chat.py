"""Thin chat with renames, late records, crews and slow campaigns that come and go. It knows the truth of it all."""

import random
from string import ascii_lowercase
from typing import NamedTuple

from benchmarks.month_of_chat import DAY_S, PERIOD_S, START

HOUR_S = 3_600
USERS, ROOMS, RELAYS, WORDS = 3_000, 100, 5, 3_000
CREW_SIZE, CAMPAIGN_SIZE, RENAMES_A_PERIOD = 12, 20, 20


class Said(NamedTuple):
    ts: float
    id: str
    person: str
    name: str
    room: str
    text: str


def troupe_of(person):
    """The name of their crew or campaign, or nothing for an innocent."""
    return person.rpartition("x")[0]


class Chat:
    """`sent` has every message that the cluster was given and may still have."""

    def __init__(self, seed, messages):
        self.rng, self.messages = random.Random(seed), messages
        self.sent, self.held, self.guests, self.erased = [], [], {}, set()

    def records(self, start, end):
        """Those of this time, and what the last call held back. Some ordinary talk of one period is held back anew."""
        records, said, self.held = [], self.held, []
        split = self.rng.randrange(start, end, PERIOD_S)
        for period in range(start, end, PERIOD_S):
            crew = self._crew_at(period)
            renamed = [f"user{number}" for number in self.rng.sample(range(USERS), RENAMES_A_PERIOD)] + crew[:2]
            records += [self._rename(person, period) for person in renamed if person not in self.erased]
            talk = list(self._talk(period))
            if period == split:
                self.held, talk = talk[:10], talk[10:]
            said += [*talk, *self._burst(crew, period), *self._drip(period)]
        said = [each for each in said if each.person not in self.erased]
        self.sent += said
        return sorted(records + [copy for each in said for copy in self._sightings(each)], key=lambda it: it["ts"])

    def between(self, start, end):
        return [each for each in self.sent if start <= each.ts < end]

    def erase(self, person):
        self.erased.add(person)
        self.sent = [each for each in self.sent if each.person != person]

    def forget(self, before):
        self.sent = [each for each in self.sent if each.ts >= before]

    def _crew_at(self, period):
        """One posts about every hour. A new one begins every six hours, and each keeps returning for five days."""
        crew = (period - START) // (6 * HOUR_S) + self.rng.randrange(20)
        return [f"crew{crew}x{member}" for member in range(CREW_SIZE)] if self.rng.random() < 0.25 else []

    def _rename(self, person, period):
        self.guests[person] = (name := f"guest{self.rng.getrandbits(48)}"), period + HOUR_S * self.rng.randint(1, 12)
        return {"ts": period + 0.5, "relay": "r0", "user": name, "same_as": person}

    def _talk(self, period):
        for _ in range(self.messages):
            user = self.rng.randrange(USERS)
            yield self._say(period + self.rng.uniform(1, PERIOD_S - 1), f"user{user}", user % ROOMS, self._words(8))

    def _burst(self, crew, period):
        for beat in self.rng.sample(range(30), 4):
            for place, person in enumerate(crew, 1):
                text = " ".join(f"pitch{troupe_of(person)}{letter}" for letter in "abcde")
                yield self._say(period + 30 * beat + place, person, self.rng.randrange(ROOMS), text)

    def _drip(self, period):
        """A campaign lasts two days, and each member drops its link once an hour."""
        campaign = f"slow{(period - START) // (2 * DAY_S)}"
        link = f"https://{''.join(random.Random(campaign).choices(ascii_lowercase, k=9))}.example/win"
        turns = random.Random(period // HOUR_S).choices(range(0, HOUR_S, PERIOD_S), k=CAMPAIGN_SIZE)
        for member, turn in enumerate(turns):
            if turn == period % HOUR_S:
                ts, text = period + self.rng.uniform(1, PERIOD_S - 1), f"{self._words(4)} {link}"
                yield self._say(ts, f"{campaign}x{member}", self.rng.randrange(ROOMS), text)

    def _words(self, count):
        return " ".join(f"word{int(WORDS ** self.rng.random())}" for _ in range(count))

    def _say(self, ts, person, room, text):
        guest, until = self.guests.get(person, ("", 0))
        name = guest if ts < until else person
        return Said(round(ts, 3), f"{self.rng.getrandbits(64):x}", person, name, f"#room{room}", text)

    def _sightings(self, said):
        for relay in self.rng.sample(range(RELAYS), 2):
            seen = {"ts": round(said.ts + self.rng.uniform(0, 0.3), 3), "relay": f"r{relay}"}
            yield {"id": said.id, "user": said.name, "room": said.room, "text": said.text, **seen}
