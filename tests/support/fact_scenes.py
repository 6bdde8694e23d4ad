"""Scenes of training/facts.py, and their results from any number of seats."""

import json
import random

import numpy as np

from shoal.collectives.threads import run_team
from shoal.detector.findings import LONE_ROOMS
from shoal.identity.nearby import Nearby
from shoal.records.parse import parse
from shoal.records.table import Table
from shoal.refresh.work.examine import Holdings, examine
from shoal.windows.seal.contents import Contents, union_of
from shoal.windows.seal.shares import shares_of
from shoal.windows.settings import Settings
from tests.support.chat import PERIOD
from training.facts import Scene
from training.scenes import quarter_hour


def scene_of(*kinds, seed=0, users=1500):
    scene = Scene(quarter_hour(random.Random(seed), users))
    for kind in kinds:
        scene.write(kind)
    return scene


def holdings_of(records, seats, question=PERIOD):
    """Each seat's, with users split by name."""
    parsed = parse("".join(json.dumps(each) + "\n" for each in records).encode())
    assert not parsed.rejected
    contents = Contents.of(union_of(parsed.records, 150)[0])
    shares = shares_of(contents, lambda names: (names % np.uint64(seats)).astype(np.int64))
    nearby = Nearby(question.start, question.end)
    own = (shares.get(seat, Contents(b"", [], [], [])) for seat in range(seats))
    return [Holdings([Table.of_blob(e.blob)], e.aliases, [], [], nearby, presences=[e.presences]) for e in own]


def result_of(records, seats=1, question=PERIOD, lone_rooms=LONE_ROOMS, **team):
    holdings, settings = holdings_of(records, seats, question), Settings(lanes=seats, lone_rooms=lone_rooms)
    return run_team(seats, lambda team: examine(holdings[team.seat], question, settings, team), **team)[0]
