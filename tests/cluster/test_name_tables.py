"""Days of renames, which checkpoints hold, give the answers of the central run, whatever has happened since."""

import math
import random
from collections import defaultdict

from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import START, sighting
from tests.support.traces import files_with

DAY_S, PERIOD_S, PEOPLE = 86_400, 900, 30


class Renaming:
    def __init__(self, cluster):
        self.cluster, self.now, self.draw = cluster, START, random.Random(1)
        self.names, self.withheld = [f"person{number}x" for number in range(PEOPLE)], []
        self.silent, self.renamed_at = [f"silent{number}x" for number in range(PEOPLE)], defaultdict(list)

    def publish(self, start, records):
        self.cluster.close_through(start)
        assert not self.cluster.save(records)["rejected"]
        self.now = start + PERIOD_S
        self.cluster.close_through(self.now)
        return self.cluster.latest(lambda result: result["to"] == self.now)

    def rename_all(self, start, withholds_one=False):
        records = []
        for kind, names in ("person", self.names), ("silent", self.silent):
            for number, old in enumerate(names):
                names[number], ts = f"{kind}{number}x{start}", start + self.draw.uniform(0, 899)
                records += [{"ts": ts, "user": name, "same_as": old, "relay": "r1"} for name in (names[number], old)]
                self.renamed_at[f"{kind}{number}x"].append(ts)
        self.withheld += records[:2] * withholds_one
        self.publish(start, records[2 * withholds_one :])

    def until_renewed(self, first_name):
        """Waits until a node has the renewal of this person's first alias, which holds until their second."""
        given, freed, _ = self.renamed_at[first_name]
        times = "".join(f" {ts:.17f}" for ts in (given, given, math.nextafter(freed, math.inf)))
        wait_for(lambda: files_with(self.cluster.directory, times), f"the renewal of {first_name}")

    def founders(self):
        """Everybody speaks, and the result and the listing must agree with the central run on who they began as."""
        start = self.now
        result = self.publish(start, [sighting(f"{start}-{n}", start + n, name) for n, name in enumerate(self.names)])
        assert (result["users"], result["coverage"]["alias_gaps"]) == (len(self.names), [])
        assert shoal_json("verify", "--version", result["version"], "--cluster", self.cluster.directory)["ok"]
        assert self.cluster.query(start, self.now)["signature"] == result["signature"]
        return [
            each["user"].split()[0] for each in sorted(self.cluster.messages(start, self.now), key=lambda m: m["ts"])
        ]


def checkpoints(cluster, node="n*"):
    return sorted(cluster.directory.glob(f"{node}/derived/names1-*[0-9a-f]"))


def test_checkpoints_change_no_answer(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import shoal.refresh.old_aliases as o; o.FEW_EVENTS = 0")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with rig(3, lanes=3, clock=START, retain_s=4 * DAY_S) as cluster:
        run, first = Renaming(cluster), [f"person{number}x" for number in range(PEOPLE)]
        for day in range(3):
            run.rename_all(START + day * DAY_S, withholds_one=day == 1)
        run.publish(run.now + 7200, [sighting("soon", run.now + 7200)])
        wait_for(lambda: all(len(checkpoints(cluster, node)) == 9 for node in cluster.names), "the checkpoints")
        assert run.founders() == [f"person0x{START + DAY_S}", *first[1:]]

        assert cluster.save(run.withheld)["late"] == 2
        assert run.founders() == first

        for number, path in enumerate(checkpoints(cluster)):
            path.write_bytes(path.read_bytes()[:-9] + bytes(9)) if number % 2 else path.unlink()
        assert run.founders() == first

        assert any("derived" in path for path in files_with(cluster.directory, first[-1]))
        erased = shoal_json("erase", run.names.pop(), "--cluster", cluster.directory)
        assert (erased["messages"], erased["names"], files_with(cluster.directory, first.pop())) == (3, 4, [])

        cluster.join("n3")
        run.publish(run.now, [])
        assert {each["lane"] for each in run.publish(run.now, [])["coverage"]["windows"]} == {0, 1, 2, 3}
        assert run.founders() == first
        for name in first:
            run.until_renewed(name)

        cluster.kill("n1")
        wait_for(lambda: any(each["state"] == "down" for each in cluster.status()["nodes"]), "it to be down")
        assert run.founders() == first

        run.publish(START + 4 * DAY_S + 3600, [sighting("later", START + 4 * DAY_S + 3600)])
        run.names += run.silent  # their first aliases have expired, since they never spoke
        assert run.founders() == first + [f"silent{number}x{START}" for number in range(PEOPLE)]
