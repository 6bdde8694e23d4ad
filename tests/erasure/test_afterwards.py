"""What comes for a person after they have been erased."""

import http.client
import urllib.request
from functools import reduce
from operator import xor

import pytest

from shoal import Client
from tests.support.cluster import PATIENCE_S, rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.shift import read


def test_the_same_request_takes_what_they_have_said_since_and_is_otherwise_a_repeat():
    with rig(1, clock=START) as cluster:
        request = "erase", "ann", "--at", START + 1, "--cluster", cluster.directory
        cluster.save([sighting("first", START + 1, "ann"), sighting("other", START + 1, "bob")])
        cluster.close_through(START + 300)
        assert [shoal_json(*request)["erasure"] for _ in range(2)] == [1, 1]
        cluster.save([sighting("second", START + 400, "ann")])
        cluster.close_through(END)
        assert [shoal_json(*request)["erasure"] for _ in range(2)] == [2, 2]
        assert [each["id"] for each in cluster.messages(START, END)] == ["other"]


def test_status_tells_of_a_line_that_overtook_a_second_rename_between_the_same_names():
    def spell(start, person):
        return [{"ts": start, "user": "desk", "same_as": person}, {"ts": start + 90, "user": "desk", "same_as": "desk"}]

    with rig(1, clock=START) as cluster:
        cluster.save([*spell(START + 100, "ann"), *spell(START + 300, "bob"), sighting("his", START + 310, "desk")])
        cluster.close_through(END)
        shoal("erase", "ann", "--cluster", cluster.directory)
        assert cluster.save([sighting("hers", START + 650, "desk")])["saved"] == 1
        cluster.save(spell(START + 600, "ann"))
        cluster.close_through(END + 900)
        wait_for(lambda: "erasure_incomplete" in [each["cause"] for each in cluster.status()["troubles"]], "status")
        shoal("erase", "(erased 1)", "--cluster", cluster.directory)
        assert [each["id"] for each in cluster.messages(START, END)] == ["his"]


def test_a_listing_that_began_before_gives_nothing_of_theirs_afterwards():
    with rig(1, lanes=1, clock=START) as cluster:
        for first in range(0, 4000, 500):  # far more than the sockets hold
            cluster.save(sighting(each, START + 1, f"user{each}", "long " * 2000) for each in range(first, first + 500))
        cluster.save([{"ts": START, "user": "desk", "same_as": "ann"}, sighting("hers", END - 1, "desk", "secret")])
        cluster.close_through(END)
        cluster.latest()
        address, token = f"{cluster.url('n0')}/v1/messages?from={START}&to={END}", cluster.local.tokens["admin"]
        with urllib.request.urlopen(
            urllib.request.Request(address, None, {"Authorization": f"Bearer {token}"})
        ) as lines:
            shoal("erase", "ann", "--cluster", cluster.directory)
            with pytest.raises((ConnectionError, http.client.IncompleteRead)):
                while piece := lines.read(1 << 20):
                    assert b"secret" not in piece


def test_an_earlier_long_result_still_describes_its_windows_and_says_what_they_lost():
    def sums(parts):
        parts = [each for each in parts if each["records"]]
        return sum(each["records"] for each in parts), reduce(xor, (int(each["digest"], 16) for each in parts))

    with rig(1, clock=START) as cluster:
        client, versions = Client(cluster.directory), []
        for start, hers in ((START, 2), (START + 3600, 30)):
            cluster.close_through(start)
            cluster.save(
                [
                    *chatter(50, start, start + 900),
                    *(sighting(f"{start}-{n}", start + 1 + 1000 * n % 3500, "ann") for n in range(hers)),
                ]
            )
            cluster.close_through(end := start + 3600)
            wait_for(lambda end=end: client.result(long=True, wait_s=PATIENCE_S).end == end, "a long result")
            versions.append(client.result(long=True).version)
        for name in ("ann", "user7"):
            client.erase(name)
        first = read(cluster, f"/v1/results/{versions[0]}")
        windows = [
            each for each in cluster.query(START, START + 3600)["coverage"]["windows"] if each["start"] < START + 3600
        ]
        assert sums(first["coverage"]["short"]["runs"]) == sums(windows)
        assert first["erased"]["records"] == 2 + 5
        assert shoal_json("verify", "--version", versions[0], "--cluster", cluster.directory)["ok"]


def test_status_soon_tells_of_a_line_that_comes_long_after_a_rename_that_may_be_a_copy():
    def spell(start, person):
        return [{"ts": start, "user": "desk", "same_as": person}, {"ts": start + 90, "user": "desk", "same_as": "desk"}]

    with rig(1, clock=START) as cluster:
        cluster.save([*spell(START + 100, "ann"), *spell(START + 300, "bob"), sighting("his", START + 310, "desk")])
        cluster.close_through(END)
        shoal("erase", "ann", "--cluster", cluster.directory)
        cluster.save(spell(START + 600, "ann"))
        for end in (END + 900, END + 18_000):
            cluster.close_through(end - 900)
            cluster.save([sighting(f"m{end}", end - 899)])
            cluster.close_through(end)
            cluster.latest(lambda result, end=end: result["to"] == end)
        assert cluster.save([sighting("hers", START + 650, "desk")])["saved"] == 1
        cluster.close_through(end + 900)
        wait_for(lambda: "erasure_incomplete" in str(cluster.status()["troubles"]), "status", 30)
