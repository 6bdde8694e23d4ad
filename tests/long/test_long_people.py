"""A long result has the people of a query of its range, whatever each hour by itself would make of them."""

import os

import pytest

from tests.long.test_long_results import verified, with_room
from tests.support.campaigns import SETTINGS, at, crew_of, play
from tests.support.cluster import rig, shoal_json
from tests.support.scripted import START, member_lists, sighting

NEVER_RECOUNTS = "from shoal.refresh.long.naming import RangeNaming as n; n.miscounted = lambda _: []"


def rename(ts, old, new):
    return [{"ts": ts, "relay": "r1", "user": name, "same_as": old} for name in (new, old)]


def assert_as_a_query(cluster, result):
    whole = cluster.query(result["from"], result["to"])
    assert (result["users"], result["messages"]) == (whole["users"], whole["messages"])
    verified(cluster)


def passings_that_another_hour_refutes():
    """Each a becomes b just as b becomes c. Only a line of b from two hours before shows that c is not a."""
    records = []
    for a, b, c in ((f"taker{n}", f"name{n}", f"leaver{n}") for n in range(12)):
        records += [*rename(at(2) + 600, a, b), *rename(at(2) + 600, b, c)]
        records += [sighting(name, ts, name) for name, ts in ((b, at(0) + 5), (a, at(2) + 9), (c, at(2) + 900))]
        records.append(sighting(f"{c} again", at(2) + 990, c))
    return records


def test_a_campaign_does_not_have_those_who_took_its_members_names_as_they_left_them():
    records = []
    for n, member in enumerate(crew_of("alpha")):
        records += [*rename(START + 2, f"first{n:02}", member), *rename(START + 2, f"innocent{n}", f"first{n:02}")]
        records += [sighting(f"{n} {second}", START + second, f"first{n:02}") for second in (1, 3)]
        records += [sighting(f"own {n} {k}", START + k / 9, f"innocent{n}", f"word{n}x{k}") for k in range(5)]
        records += [sighting(f"new {n} {k}", START + 9 + k, member, f"word{n}y{k}") for k in range(3)]
    with rig(2, **SETTINGS) as cluster:
        result = play(cluster, range(9), "alpha", more=records)
        assert member_lists(result) == [
            [f"first{n:02} (until 2026-01-01T00:00:02Z)" for n in range(len(crew_of("alpha")))]
        ]
        assert_as_a_query(cluster, result)


@pytest.mark.parametrize("parts", [1, 3])
def test_an_hour_is_counted_again_once_if_another_hour_parts_its_people(parts, tmp_path, monkeypatch):
    with_room(tmp_path, monkeypatch, f"parts_for = lambda *_: {parts}")
    with rig(2, **SETTINGS) as cluster:
        assert_as_a_query(cluster, play(cluster, range(5), more=passings_that_another_hour_refutes()))
        assert_as_a_query(cluster, later := play(cluster, range(5, 6)))
        assert later["long"]["counted_hours"] == 2


def test_verify_does_not_join_the_hours_people_as_the_cluster_does(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NEVER_RECOUNTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, **SETTINGS) as cluster:
        play(cluster, range(3), more=passings_that_another_hour_refutes())
        report = shoal_json("verify", "--long", "--cluster", cluster.directory, status=1)
        assert report["central"]["users"] == report["result"]["users"] + 12


def test_a_line_that_only_a_slow_clock_saw_just_after_a_rename_is_the_renamed_persons():
    def by(relays, *records):
        return [e | {"relay": relay, "ts": e["ts"] - 60 * (relay == "s")} for e in records for relay in relays]

    records = by("abcs", *(sighting(f"all{n}", START + 100 + 10 * n, "talker") for n in range(700)))
    for n in range(10):
        renamed = at(1) + 400 + 100 * n
        records += by("abcs", sighting(f"before{n}", START + 500, f"old{n}"), *rename(renamed, f"old{n}", f"new{n}"))
        records += by("s", sighting(f"after{n}", renamed + 20, f"new{n}"))
    with rig(2, **SETTINGS) as cluster:
        assert_as_a_query(cluster, play(cluster, range(2), more=records))
