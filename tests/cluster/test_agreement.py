"""`shoal analyze` gives one answer, whether one process finds it or 24 nodes do."""

import json

import pytest

from tests.support.cluster import json_lines, seat_on_cores, shoal, shoal_json
from tests.support.scripted import END, START, bot_names, bots, member_lists, sighting

TINY = [sighting("m1", START + 1), sighting("m1", START + 1, "ALICE", relay="r1"), sighting("m2", START + 400, "bob")]
SCRIPTED = {"tiny": (TINY, 2, []), "empty": ([], 0, []), "bots": (bots(3), 270, [bot_names(n) for n in range(3)])}


def assert_same(cluster, central):
    for field in ("version", "from", "to", "messages", "users", "other_names"):
        assert cluster[field] == central[field], field
    assert member_lists(cluster) == member_lists(central)
    assert cluster["fit"] == pytest.approx(central["fit"], rel=1e-4)
    assert cluster["coverage"]["relays"] == central["coverage"]["relays"]
    assert all(window["state"] == "sealed" for window in cluster["coverage"]["windows"])


@pytest.fixture(scope="module")
def netsplits(tmp_path_factory):
    folder = tmp_path_factory.mktemp("netsplits")
    shoal("generate", "--out", folder, "--preset", "netsplits", "--users", 2000, "--seed", 11)
    files = sorted(folder.glob("relay-*.jsonl"))
    return files, json.loads((folder / "truth.json").read_text()), shoal_json("analyze", *files, "--central")


@pytest.mark.parametrize("nodes", [1, 2, 3, 8, 24])
def test_netsplit_traffic_gives_the_central_groups_and_the_true_counts(netsplits, nodes):
    files, truth, central = netsplits
    result = shoal_json("analyze", *files, "--nodes", nodes)
    assert_same(result, central)
    assert (result["messages"], result["users"]) == (truth["unique_messages"], truth["users"])
    assert len(result["groups"]) >= 5
    assert len({window["owner"] for window in result["coverage"]["windows"]}) == nodes


@pytest.mark.parametrize(("nodes", "cores"), [(3, 4), (17, 2)])
def test_seats_on_several_cores_give_the_central_answer(netsplits, nodes, cores, tmp_path, monkeypatch):
    files, _, central = netsplits
    seat_on_cores(cores, tmp_path, monkeypatch)
    assert_same(shoal_json("analyze", *files, "--nodes", nodes), central)


@pytest.mark.parametrize("nodes", [3, 8, 24])
@pytest.mark.parametrize("name", SCRIPTED)
def test_small_inputs_give_the_central_answer(name, nodes):
    records, messages, groups = SCRIPTED[name]
    result = shoal_json("analyze", "-", "--nodes", nodes, stdin=json_lines(records))
    assert_same(result, shoal_json("analyze", "-", "--central", stdin=json_lines(records)))
    assert (result["messages"], member_lists(result)) == (messages, groups)


@pytest.mark.parametrize("span_s", [900, 5000, 400 * 86_400, 99_999_999_999 - END])
def test_every_record_is_taken_whatever_its_time(span_s):
    early_alias = {"ts": START - 7200, "user": "guest", "same_as": "alice"}
    lines = json_lines([*bots(1), *TINY, early_alias, sighting("m3", START + 2, "guest"), sighting("m4", END + span_s)])
    result = shoal_json("analyze", "-", "--nodes", 4, stdin=lines)
    assert_same(result, shoal_json("analyze", "-", "--central", stdin=lines))
    assert (result["messages"], result["users"]) == (94, 17)
