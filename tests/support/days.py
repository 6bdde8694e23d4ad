"""Small towns for the long detector, and long passes on any number of seats."""

import random

import numpy as np

from shoal.collectives.threads import run_team
from shoal.detector.long.raw import long_from_messages
from shoal.records.parse import parse
from shoal.records.record import stable_hashes
from shoal.records.table import Table
from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.days.language import Tongue, invented_text
from shoal.traffic.days.town import Saying, Town, TownPlan


def small_town(seed=0, users=500, pace=20, days=2, english=0.8):
    rng = random.Random(f"test {seed}")
    return Town(TownPlan(users=users, days=days, pace=pace, rooms=60), rng, Tongue(rng, invented_text(rng, english)))


def dripping(town, text, size=12, posts=8, since=0, until=None):
    """Writes a crew that leaves `text()` in rooms at random, and gives its names."""
    crew = [town.person(town.plan.pace / 3).name for _ in range(size)]
    times = [(town.rng.uniform(since, until or town.span - 2), name) for name in crew for _ in range(posts)]
    return town.write(True, ("test",), [Saying(at, name, town.any_room(), text()) for at, name in times]).members


def table_of(chat):
    return Table.of_blob(parse(b"".join(chat.sightings())).blob)


def share_of(names, team):
    return stable_hashes(names) % np.uint64(team.size) == team.seat


def long_findings(chat, seats=1):
    chat = chat if isinstance(chat, DaysOfChat) else DaysOfChat.of(chat)
    table = table_of(chat)

    def sit(team):
        return long_from_messages(table.take(share_of(table.names, team)[table.user]), chat.start, chat.end, team)

    found = run_team(seats, sit)
    assert {name for seat in found for name in seat.members} == {m for g in found[0].findings.groups for m in g.members}
    return found[0].findings


def crews_in(findings):
    return sorted(group.members for group in findings.groups)


def in_order(*crews):
    return sorted(map(sorted, crews))
