"""Generated chat as a table, and a way to write more groups and crowds into it."""

import itertools
from collections import Counter
from dataclasses import replace

import numpy as np

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.detector.detect import detect
from shoal.records.keywords import keywords
from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.record import Message, decode, encode, stable_hashes
from shoal.records.table import Table
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth

PERIOD = Question(START, START + 900)


def generated(scenario, seconds=900):
    """The encoded messages, once each, and their truth."""
    network = Network(replace(scenario, relays=1, outages="none"))
    end = START + seconds
    steps = (network.parcels(at, min(at + 150, end), range(1), 10_000) for at in range(START, end, 150))
    records = {record for parcels in steps for parcel in parcels for record in parse(parcel.body).records}
    return sorted(records), truth(network, START, end)


def central(table, question=PERIOD):
    return detect(table, question, Team.solo())


def spread(table, seats, question=PERIOD):
    """Every seat's answer, with users split by name and each seat's rows in a random order."""
    seat = (stable_hashes(table.names) % np.uint64(seats))[table.user]
    parts = [table.take(np.random.default_rng(at).permutation(np.flatnonzero(seat == at))) for at in range(seats)]
    return run_team(seats, lambda team: detect(parts[team.seat], question, team))


def best_f1(members, groups):
    members = set(members)
    return max((2 * len(members & set(g.members)) / (len(members) + len(g.members)) for g in groups), default=0.0)


class Chat:
    """Ordinary chat among `users`, to which `say` adds messages. Times are seconds into the period."""

    def __init__(self, users, seed):
        self.random = np.random.default_rng(seed)
        self.records = generated(Scenario(users=users, seed=seed, groups=0, decoys=False))[0]
        self._ordinary = [decode(record) for record in self.records]
        self.home = {message.user: message.room for message in self._ordinary}
        self.rooms = sorted(set(self.home.values()))
        self._unused = self.random.permutation(sorted(self.home)).tolist()
        self._serial = itertools.count()

    def chatters(self, count):
        """People who also take part in the ordinary chat."""
        return [self._unused.pop() for _ in range(count)]

    def newcomers(self, count, room=None, messages=0):
        people = [f"new{next(self._serial)}" for _ in range(count)]
        for person in people:
            self.home[person] = room or self.any_room()
            for _ in range(self.random.poisson(messages)):
                self.say(person, self.any_time(), self.filler())
        return people

    def rare(self, count):
        return [f"q{next(self._serial)}z" for _ in range(count)]

    def ordinary_words(self):
        """Each word of the ordinary chat, with the share of messages that hold it."""
        uses = Counter(word for message in self._ordinary for word in set(keywords(message.text)))
        return {word: count / len(self._ordinary) for word, count in sorted(uses.items())}

    def filler(self, most=None):
        return keywords(self._ordinary[self.random.integers(len(self._ordinary))].text)[:most]

    def pick(self, words, count):
        return self.random.choice(words, count, replace=False).tolist()

    def any_room(self):
        return self.pick(self.rooms, 1)[0]

    def any_time(self):
        return self.random.uniform(0, 900)

    def turns(self, count):
        return self.random.choice(np.arange(20, 860, 60), count, replace=False) + self.random.uniform(0, 20, count)

    def say(self, person, second, words, room=None):
        ts = START + float(np.clip(second, 0, 899.9))
        message = Message(person, f"x{next(self._serial)}", ts, room or self.home[person], " ".join(words))
        self.records.append(encode(message))

    def lockstep(self, people, pool, turns, *, says=4, filler=4, turnout=1.0, room=None):
        for second, person in itertools.product(turns, people):
            if self.random.random() < turnout:
                self.say(person, second + self.random.uniform(0, 10), self.pick(pool, says) + self.filler(filler), room)

    def table(self):
        return Table.of(self.records)
