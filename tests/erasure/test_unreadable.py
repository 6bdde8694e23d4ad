"""An object that no node can give holds up only the erasure of somebody who is in it."""

import contextlib

import msgspec

from shoal.access.audit_parts import PART_EVENTS
from shoal.node.snapshot import Snapshot
from shoal.refresh.groups.files import GROUPS, GroupFiles
from shoal.refresh.groups.index import place_of_case
from tests.erasure.test_finding import BOT, acting, publish, rule
from tests.support.cluster import rig, wait_for
from tests.support.scripted import END, START, sighting
from tests.support.traces import files_with


@contextlib.contextmanager
def away(cluster, *patterns):
    def found():
        return all(paths := [[*cluster.directory.glob(f"n0/objects/{each}")] for each in patterns]) and paths

    files = {path: path.read_bytes() for paths in wait_for(found, "the objects") for path in paths}
    for path in files:
        path.unlink()
    yield
    cluster.kill("n0")
    for path, content in files.items():
        path.write_bytes(content)
    cluster.local.start("n0")


def erase(cluster, name):
    return cluster.call("POST", "/v1/erasures", {"name": name})


def has_indexed_the_case(cluster):
    entries = msgspec.json.decode(cluster.when_sealed("GET", "/v1/backup").body, type=Snapshot).entries
    numbers = [int(path.name.split("-")[2]) for path in cluster.directory.glob("n0/objects/case-*")]
    files = GROUPS in entries and msgspec.json.decode(entries[GROUPS], type=GroupFiles)
    return numbers and files and not any(files.wants(place, False) for place in (1, *map(place_of_case, numbers)))


def owed(cluster):
    return [key for key in cluster.when_sealed("GET", "/v1/backup").json()["entries"] if key.startswith("owed/")]


def test_an_erasure_whose_window_is_away_does_not_begin_and_so_lets_others_pass():
    with rig(1, lanes=8, clock=START) as cluster:
        publish(cluster, START, [sighting("hers", START + 1, "ann"), sighting("his", START + 500, "bob")])
        with away(cluster, f"messages-*-{START // 150}-*"):
            assert erase(cluster, "ann").status == 503
            assert erase(cluster, "bob").json().get("erasure") == 1
        cluster.request("POST", "/v1/erasures", json={"name": "ann"})
        assert cluster.messages(START, END) == []


def test_a_version_and_a_case_of_other_people_are_brought_up_to_date_when_they_are_back():
    with rig(1, lanes=1, clock=START) as cluster:
        rule(cluster, publish(cluster, START, [*acting(START), sighting("hers", START + 1, "ann")]))
        publish(cluster, END, [sighting("his", END + 1, "bob")])
        wait_for(lambda: has_indexed_the_case(cluster), "the index")
        with away(cluster, "result-0-1-*", "case-*"):
            assert [erase(cluster, name).status for name in ("ann", BOT, "user7")] == [200, 503, 200]
            assert len(owed(cluster)) == 4
        wait_for(lambda: not owed(cluster), "both to be rewritten")
        lost = 1 + sum(each["user"] == "user7" for each in acting(START))
        assert cluster.when_sealed("GET", "/v1/results/1").json()["erased"]["records"] == lost


def test_a_part_of_the_audit_log_loses_the_names_when_it_is_back():
    with rig(1, lanes=1, clock=START) as cluster:
        publish(cluster, START, [sighting(name, START + 1, name) for name in ("zebulon", "quillon")])
        for number in range(PART_EVENTS):
            cluster.call("GET", f"/v1/results/1?{number}=zebulon+quillon")
        cluster.close_through(END + 900)
        with away(cluster, "audit-*"):
            for answer in (erase(cluster, name) for name in ("zebulon", "quillon")):
                assert answer.status == 409 and b"has ended, but a part of the audit log" in answer.body
            assert cluster.messages(START, END) == []
        wait_for(lambda: not (owed(cluster) or files_with(cluster.directory, "zebulon", "quillon")), "the part")
        assert len(cluster.when_sealed("GET", "/v1/audit?limit=2000").json()) > PART_EVENTS
