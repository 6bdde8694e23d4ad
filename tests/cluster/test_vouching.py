"""A relay is complete only if the answer has all its lines, whatever has happened to its logs and feeds."""

import contextlib
import gzip
import random
import subprocess

import pytest
import zstandard

from tests.cluster.test_watermarks import states, vouch
from tests.support.cluster import SHOAL, json_lines, rig, shoal, wait_for
from tests.support.scripted import END, START, sighting

SLOTS = range(START, END, 150)


def lines(relay, since, before, log=""):
    said = (sighting(f"{relay}{log}{ts}", ts + 0.5, relay=relay) | {"room": relay} for ts in range(since, before))
    return json_lines(said).encode()


class Log:
    def __init__(self, cluster, stack, folder, relay):
        folder.mkdir()
        self.cluster, self.stack, self.path, self.relay, self.rotations = cluster, stack, folder / "log", relay, 0

    def write(self, since, before):
        with self.path.open("ab") as file:
            file.write(lines(self.relay, since, before, self.path.parent.name))

    def rotate(self, pack=bytes, ending=""):
        self.rotations += 1
        rotated = self.path.rename(f"{self.path}.{self.rotations}{ending}")
        if ending:
            rotated.write_bytes(pack(rotated.read_bytes()))
        return rotated

    def follow(self):
        argv = [*SHOAL, "send", "--follow", self.path, "--cluster", self.cluster.directory]
        self.feed = self.stack.enter_context(subprocess.Popen(argv))
        self.stack.callback(self.feed.kill)

    def stop_at(self, before):
        def has_vouched():
            answer = self.cluster.call("POST", "/v1/watermarks", {"watermarks": [], "wants_gaps": True}, role="relay")
            gaps = [each for each in answer.json().get("gaps", ()) if each["source"]]
            return any((each["relay"], each["since"]) == (self.relay, before - 0.5) for each in gaps)

        wait_for(has_vouched, f"{self.relay} to be delivered")
        self.feed.kill()
        self.feed.wait()


def delivered(cluster, relay, start, end, truth):
    result = cluster.query(start, end, rooms=[relay])
    state = states(result).get(relay, ("unknown",))[0]
    assert state != "complete" or result["messages"] == truth
    return state == "complete"


def cut(pack):
    return lambda content: pack(content)[:-200]


@pytest.mark.parametrize("seed", range(2))
def test_a_follower_vouches_for_what_it_read_and_a_lost_log_closes_its_gap(tmp_path, seed):
    chance = random.Random(seed)
    with rig(1, clock=START) as cluster, contextlib.ExitStack() as stack:
        log, where, lost = Log(cluster, stack, tmp_path / "a", "r"), ("--cluster", cluster.directory), [START]
        log.write(START, START + 100)
        log.rotate()
        log.write(START + 100, START + 200)
        mishaps = chance.sample(["deleted", "cut gzip", "cut zstd", "renamed", "packed"], 5)
        for slot, mishap in zip(SLOTS[1:], mishaps, strict=True):
            log.follow()
            log.stop_at(slot + 50)
            log.write(slot + 50, rotated_at := slot + chance.randrange(90, 140))
            match mishap:
                case "deleted":
                    log.path.unlink()
                case "cut gzip":
                    log.rotate(cut(gzip.compress), ".gz")
                case "cut zstd":
                    log.rotate(cut(zstandard.compress), ".zst")
                case "packed":
                    log.rotate(zstandard.compress, ".zst")
                case _:
                    log.rotate()
            lost += [slot] * (mishap not in ("renamed", "packed"))
            log.write(rotated_at, slot + 200)
        log.follow()
        log.stop_at(END + 50)
        cluster.close_through(END)
        (tmp_path / "strays").write_bytes(lines("r", START, START + 1, "a") + lines("r", END + 5, END + 6, "a"))
        shoal("send", tmp_path / "strays", *where)
        assert [slot for slot in SLOTS if not delivered(cluster, "r", slot, slot + 150, 150)] == lost
        for slot in lost:
            (tmp_path / str(slot)).write_bytes(lines("r", slot, slot + 150, "a"))
        shoal("send", *(tmp_path / str(slot) for slot in lost), *where)
        assert delivered(cluster, "r", START, END, 900)


def test_a_relay_with_two_logs_is_complete_only_when_both_are_and_a_restart_forgets_neither(tmp_path):
    with rig(1, clock=START) as cluster, contextlib.ExitStack() as stack:
        one, other = (Log(cluster, stack, tmp_path / name, "r") for name in "ab")
        one.write(START, START + 200)
        one.follow()
        one.stop_at(START + 200)
        vouch(cluster, {"relay": "another", "before": END})  # it is answered after the file has been written
        cluster.kill("n0")
        cluster.local.start("n0")
        other.write(START, END + 5)
        other.follow()
        other.stop_at(END + 5)
        cluster.close_through(END)
        assert not delivered(cluster, "r", START, END, 1800)
        one.write(START + 200, END + 9)
        one.follow()
        one.stop_at(END + 9)
        assert delivered(cluster, "r", START, END, 1800)


def test_files_vouch_for_no_time_that_they_leave_out(tmp_path):
    def parts(relay, pack=gzip.compress):
        for since in range(START, END, 300):
            packed = (pack if since == START + 300 else gzip.compress)(lines(relay, since, since + 301))
            (tmp_path / f"{relay}{since}.gz").write_bytes(packed)
        return sorted(tmp_path.glob(f"{relay}*"))

    with rig(1, clock=START) as cluster:
        for files in parts("cut", cut(gzip.compress)), parts("holed")[::2], parts("late")[1:], parts("whole"):
            subprocess.run([*SHOAL, "send", *files, "--cluster", cluster.directory], check=False)
        cluster.close_through(END)
        relays = "cut", "holed", "late", "whole"
        assert [relay for relay in relays if delivered(cluster, relay, START, END, 900)] == ["whole"]
