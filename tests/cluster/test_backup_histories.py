"""Takes, cuts short and updates a backup at random moments of a random history, and restores what is left.

The history has load, late records, verdicts, killed and paused nodes, erasures and changes of settings. The seed
chooses the events, and the machine how they interleave. Set SHOAL_SEEDS, as in `0-40`, to run more of them.
"""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead
from typing import NamedTuple

import pytest

from shoal.backup.folder import BackupFolder
from shoal.deploy.local import cluster as local
from tests.cluster.test_backup import restored, versions_of
from tests.support.cluster import SHOAL, Rig, shoal, up, wait_for
from tests.support.release import RELEASE_0_3, release_environment
from tests.support.scripted import START, bots, chatter, sighting

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SHOAL_SEEDS", "0-0").split("-"))
PERIOD_S, ROUNDS = 900, 4
CHANGES = [{"retain_s": 2700}, {"retain_s": 86_400}, {"horizon_s": 1800}, {"horizon_s": 900}, {"every_s": 450}]


class Owed(NamedTuple):
    """What had been confirmed at some moment. The `records` are those in closed windows."""

    records: tuple[dict, ...] = ()
    version: int = 0
    reasons: frozenset[str] = frozenset()
    erased: frozenset[str] = frozenset()


class History:
    """Each of its three parts has a thread and a generator of its own. `asked` are all whom an erasure has named."""

    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.asked = cluster, seed, set()
        self.records, self.version, self.reasons, self.erased = [], 0, set(), set()
        self._done = threading.Event()

    def owed(self):
        return Owed(tuple(self.records), self.version, frozenset(self.reasons), frozenset(self.erased))

    @contextlib.contextmanager
    def going_on(self):
        with ThreadPoolExecutor() as threads:
            parts = [threads.submit(each) for each in (self._load, self._faults, self._operate)]
            try:
                wait_for(lambda: self.version or any(each.done() for each in parts), "the first version")
                yield
            finally:
                self._done.set()
        for each in parts:
            each.result()

    def _load(self):
        rng, cluster = random.Random(f"load {self.seed}"), self.cluster
        for start in itertools.count(START, PERIOD_S):
            records = [*chatter(60, start, start + PERIOD_S), *bots(1, start)]
            if start > START and rng.random() < 0.5:
                records.append(sighting(f"late{start}", start - rng.randrange(1, PERIOD_S), "user1"))
            refused = {each["line"] for each in cluster.save(records)["rejected"]}
            cluster.close_through(start + PERIOD_S)
            self.records += [each for line, each in enumerate(records, 1) if line not in refused]
            result = wait_for(lambda start=start: self._latest_after(start), "a result")
            self.version = result["version"]
            for group in result["groups"][: rng.randrange(2)]:
                verdict = {"verdict": "watch", "reason": f"seen at {start}"}
                cluster.request("PUT", f"/v1/verdicts/{group['id']}?version={self.version}", json=verdict)
                self.reasons.add(verdict["reason"])
            if self._done.wait(rng.uniform(0, 3)):
                return

    def _latest_after(self, start):
        with contextlib.suppress(OSError):
            answer = self.cluster.call("GET", "/v1/results/latest")
            return answer.status == 200 and answer.json()["to"] > start and answer.json()

    def _faults(self):
        rng, cluster = random.Random(f"faults {self.seed}"), self.cluster
        while not self._done.wait(rng.uniform(1, 5)):
            name, is_killed = rng.choice(cluster.names), rng.random() < 0.5
            (cluster.kill if is_killed else cluster.pause)(name)
            self._done.wait(rng.uniform(0, 3))
            (cluster.local.start if is_killed else cluster.resume)(name)

    def _operate(self):
        rng, cluster = random.Random(f"operator {self.seed}"), self.cluster
        names = [*(f"user{each}" for each in range(2, 8)), *(f"bot0x{each}" for each in range(4))]
        for name in rng.sample(names, len(names)):
            if self._done.wait(rng.uniform(0.5, 3)):
                return
            if self.version:
                cluster.request("PATCH", "/v1/settings", json=rng.choice(CHANGES))
                theirs = {each["id"] for each in self.records if each["user"] == name}
                self.asked.add(name)
                cluster.request("POST", "/v1/erasures", json={"name": name})
                self.erased |= theirs


def back_up(cluster, folder, cut_after_files):
    """Returns the exit status. It is killed once it has written that many objects, if a number is given."""

    def files():
        return {each.name for each in folder.glob("objects/*")}

    before = files()
    argv = [*SHOAL, "backup", "--messages", "--update", "--cluster", cluster.directory, "--out", folder]
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as command:
        while cut_after_files and command.poll() is None:
            if len(files() - before) >= cut_after_files:
                command.kill()
            time.sleep(0.002)
        said = command.communicate()[1]
    print(command.returncode, said)
    assert "Traceback" not in said and command.returncode in (0, 1, -9)
    assert command.returncode != 1 or "try again" in said or "No node could give" in said
    return command.returncode


def listing(cluster, start, end, broken=0):
    """An erasure that a restored cluster is still finishing breaks a listing off. Nothing else may."""
    try:
        return cluster.messages(start, end)
    except (ConnectionResetError, IncompleteRead):
        assert (cluster.directory / "logs" / "n0.log").read_text().count("has been erased since it began") > broken
        return listing(cluster, start, end, broken + 1)


def check(folder, directory, owed, asked, nodes):
    backup = BackupFolder(folder).read()
    with restored(folder, directory, "--nodes", nodes, *["--allow-missing"] * bool(backup.lacking)) as new:
        wait_for(lambda: new.when_sealed("GET", "/v1/status").json()["healthy"], "a healthy cluster")
        since = max(new.when_sealed("GET", "/v1/settings").json()["kept_from"], START)
        closed = (backup.page.closed + 1) * backup.page.settings.window_s
        assert since <= max(closed - min(each.get("retain_s", 86_400) for each in CHANGES), START)
        listed = {each["id"] for each in listing(new, since, closed)}
        assert {each["id"] for each in owed.records if each["ts"] >= since and each["user"] not in asked} <= listed
        assert not listed & owed.erased
        verdicts = new.when_sealed("GET", "/v1/verdicts").json()
        assert owed.reasons <= {ruling["reason"] for each in verdicts for ruling in each["rulings"]}
        for case in new.when_sealed("GET", "/v1/cases").json():
            new.request("GET", f"/v1/case?group={case['group']}&version={case['version']}&kept=true")
        versions = versions_of(new)
        assert owed.version in versions
        results = [new.when_sealed("GET", f"/v1/results/{each}").json() for each in versions]
        whole = [each["version"] for each in results if each["from"] >= since or since == START]
        assert whole
        for version in {whole[0], whole[len(whole) // 2], whole[-1]}:
            shoal("verify", "--version", version, "--cluster", new.directory)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_backup_fails_clearly_or_restores_whole(tmp_path, seed):
    """Odd seeds have a cluster that was migrated from 0.3.0, and every third one has etcd."""
    rng, folder, kept = random.Random(seed), tmp_path / "backup", {}
    founder = {"env": release_environment(RELEASE_0_3)} if seed % 2 else {}
    flags = "--nodes", 3, "--clock", START, "--lanes", 3, *(["--etcd"] if seed % 3 == 2 else [])
    with up(tmp_path / "old", *flags, **founder):
        pass
    with local.running(tmp_path / "old", None, {}) as running, (history := History(Rig(running), seed)).going_on():
        owed = None
        for turn in itertools.count():
            before, cut_after_files = history.owed(), rng.choice([0, rng.randrange(1, 12)]) if turn < ROUNDS else 0
            status = back_up(history.cluster, folder, cut_after_files)
            owed = before if status == 0 else owed
            if owed:  # whatever became of this try, the folder has a whole backup
                kept[shutil.copytree(folder, tmp_path / f"copy{turn}", copy_function=os.link)] = owed
            if owed and turn >= ROUNDS - 1 and history.erased:
                break
            assert turn < 20 * ROUNDS, "no backup succeeds"
    if rng.random() < 0.5:  # the restore then finds no record of the later erasures
        shutil.rmtree(tmp_path / "old")
    for copy in dict.fromkeys((rng.choice([*kept]), [*kept][-1])):
        check(copy, tmp_path / f"from-{copy.name}", kept[copy], history.asked, rng.choice([1, 3]))
