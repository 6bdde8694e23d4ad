"""A mate replays a lane from the payloads that it was sent, and must send the same bytes.

The mate here is another process with another hash seed. It has read the records in another order and in other tables,
has warmed its caches on a part of them, and counts and sorts while it waits.
"""

import json
import os
import pickle
import random
import subprocess
import sys
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from shoal.collectives.star import Star
from shoal.collectives.team import Post, Team
from shoal.collectives.threads import run_team
from shoal.detector import tail
from shoal.detector.ahead import Ahead
from shoal.detector.detect import prepare
from shoal.detector.long_range import detect_in_range
from shoal.identity.memo import CountingMemo
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.records.question import Question
from shoal.records.record import Heard, stable_hash, stable_hashes
from shoal.records.table import Table
from shoal.refresh.result import CoveredWindow
from shoal.refresh.work.examine import Holdings, examine
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.windows.settings import Settings
from tests.identity.network import drawn
from tests.identity.scenes import Saved
from tests.support import fact_scenes
from tests.support.scripted import START

LANES = tail.FEWEST_LANES
STAR = Star(rows=((6, 7), (8, 5)), homes=(6, 7, 8, 5, 6, 5, 6, 7, 8))
SEATS, ROOT, SETTINGS = len(STAR.homes), 6, Settings(lanes=LANES)
QUESTION = Question(START + 900, START + 1800)


def netsplits():
    """Groups, renames, and relays with their own times."""
    network = Network(Scenario(users=700, relays=60, outages="heavy", own_times=True, groups=3, sizes=(12, 8)))
    bodies = (each.body for each in network.parcels(START + 600, START + 1800, range(60), 60_000))
    return Saved([json.loads(line) for body in bodies for line in body.splitlines()])


def wrong_clocks(seed):
    """Few relays, whose votes are close. With seed 1, names pass from hand to hand."""
    return Saved([record for _, record in drawn(seed, START, is_restless=seed == 1).reports])


def holdings_of(saved, clocks, seat):
    table = saved.table.take((stable_hashes(saved.table.names) % np.uint64(LANES) == seat)[saved.table.user])
    aliases = [each for each in saved.aliases if stable_hash(each.user) % LANES == seat]
    heard = [Heard(relay, float(QUESTION.start)) for relay in sorted(saved.relays) if seat < LANES]
    return Holdings([table], aliases, heard, [], Nearby(START, QUESTION.end, clocks=clocks))


def analysed(holdings, team, ahead=None):
    return examine(holdings, QUESTION, SETTINGS, team, None, partial(detect_in_range, ahead=ahead), ahead)


class Recorded(Post):
    """Passes payloads on and notes them, or without a `post`, replays those that were `received`."""

    def __init__(self, post=None, received=None):
        self._post, self.received, self.sent = post, received or {}, {}

    def send(self, seat, step, payload):
        self.sent[step, seat] = payload
        if self._post:
            self._post.send(seat, step, payload)

    def receive(self, seat, step):
        if self._post:
            self.received[step, seat] = self._post.receive(seat, step)
        return self.received[step, seat]


def read_otherwise(holdings, seed):
    [table], draw = holdings.tables, random.Random(seed)
    records, aliases, heard = (draw.sample(some, len(some)) for some in (
        table.records(np.arange(len(table))), holdings.aliases, holdings.heard
    ))  # fmt: skip
    tables = [Table.of(records[part::3]) for part in range(3)]
    presences = draw.sample(each := blobs.split(b"".join(holdings.presences)), len(each))
    return replace(holdings, tables=tables, aliases=aliases, heard=heard, memo=CountingMemo(), presences=presences)


def replayed_elsewhere(holdings, tmp_path):
    """The result, once a mate in another process has sent what each seat did."""

    def work(team):
        post = Recorded(team._wire._post)
        result = analysed(holdings[team.seat], Team(post, team.seat, range(LANES), SEATS, ROOT, STAR))
        return result, (team.seat, holdings[team.seat], post.received, post.sent)

    results, recordings = zip(*run_team(SEATS, work, range(LANES), ROOT, STAR), strict=True)
    (path := tmp_path / "recordings").write_bytes(pickle.dumps(recordings))
    environment = os.environ | {"PYTHONHASHSEED": "7" if os.environ.get("PYTHONHASHSEED") != "7" else "8"}
    subprocess.run([sys.executable, "-m", "tests.refresh.test_replay", path], env=environment, check=True)
    return results[ROOT]


def replay(seat, holdings, received, sent):
    holdings, ahead = read_otherwise(holdings, seat), Ahead()
    so_far = holdings.tables[:0:-1], holdings.aliases[::2], QUESTION, SETTINGS.alias_life
    prepare(counted(*so_far, Team.solo(), holdings.nearby, memo=holdings.memo).table, QUESTION, ahead)
    analysed(holdings, Team(post := Recorded(received=received), seat, range(LANES), SEATS, ROOT, STAR), ahead)
    assert post.sent.keys() == sent.keys()
    assert not (differing := [key for key in sent if post.sent[key] != sent[key]]), (seat, differing[0])


@pytest.mark.parametrize(
    ("scene", "is_measured"),
    [(netsplits, True), (partial(wrong_clocks, 1), False), (partial(wrong_clocks, 6), True)],
    ids=["netsplits", "clocks that are new", "clocks that are known"],
)
def test_a_mate_sends_the_same_bytes(scene, is_measured, tmp_path, monkeypatch):
    saved, finished, told = scene(), [], tail._told
    clocks = saved.clocks([START]) if is_measured else ()
    monkeypatch.setattr(tail, "_told", lambda *given: finished.append(True) or told(*given))
    result = replayed_elsewhere([holdings_of(saved, clocks, seat) for seat in range(SEATS)], tmp_path)
    assert saved.aliases and result.coverage.clock_findings
    assert scene is not netsplits or (result.groups and finished)


def test_a_mate_sends_the_same_bytes_of_facts(tmp_path):
    kinds = "picture_blast", "own_invitations", "joins_through_proxies", "gibberish", "audience"
    records = [each | {"ts": each["ts"] + 900} for each in fact_scenes.scene_of(*kinds, users=800).records()]
    lanes, [nothing] = fact_scenes.holdings_of(records, LANES, QUESTION), fact_scenes.holdings_of([], 1, QUESTION)
    result = replayed_elsewhere(lanes + [nothing] * (SEATS - LANES), tmp_path)
    assert sorted(each.kind for each in result.surges) == ["arrivals"] * 3 + ["cohort"] * 2


def test_replicas_agree_whether_a_reissue_is_needed_whatever_they_know_of_the_windows():
    saved = Saved(
        [{"id": str(n), "ts": START + 1000 + n, "room": "#a", "user": f"u{n}", "text": "hi"} for n in range(30)]
    )

    def run(owner, unless):
        def work(team):
            states = {QUESTION.start: "sealed", QUESTION.start + 150: "missing"} if team.seat < LANES else {}
            windows = [CoveredWindow(team.seat, at, state, owner, [owner], 1, None) for at, state in states.items()]
            holdings = replace(holdings_of(saved, (), team.seat), windows=windows[:: 1 if owner == "n0" else -1])
            post = Recorded(team._wire._post)
            team = Team(post, team.seat, range(LANES), SEATS, ROOT, STAR)
            return examine(holdings, QUESTION, SETTINGS, team, unless), post.sent

        return run_team(SEATS, work, range(LANES), ROOT, STAR)

    signature = run("n0", None)[ROOT][0].signature
    assert run("n0", signature) == (by_mates := run("n1", signature))
    assert by_mates[ROOT][0] is None and run("n1", "another")[ROOT][0].signature == signature


if __name__ == "__main__":
    with open(sys.argv[1], "rb") as file:
        for recording in pickle.load(file):
            replay(*recording)
