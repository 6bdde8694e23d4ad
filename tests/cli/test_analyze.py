"""What `shoal analyze` says about its input, and what it leaves behind."""

import json
import os
import subprocess

import pytest

from shoal.central.replay import fitting_nodes
from tests.support.cluster import SHOAL, json_lines, shoal, wait_for
from tests.support.scripted import START, sighting


@pytest.mark.parametrize("where", ["--central", "--nodes=1"])
def test_a_stray_time_is_counted_and_named(where):
    records = [sighting(f"m{index}", START + index) for index in range(100)] + [sighting("stray", 1000)]
    done = shoal("analyze", "-", where, "--json", stdin=json_lines(records))
    assert json.loads(done.stdout)["messages"] == 101
    assert "stray" in done.stderr and "1970-01-01T00:15:00Z" in done.stderr


def test_a_long_and_even_recording_has_no_strays():
    records = [sighting(f"m{index}", START + 3601 * index) for index in range(100)]
    assert shoal("analyze", "-", "--central", stdin=json_lines(records)).stderr == ""


def test_an_empty_input_is_pointed_out():
    assert "no messages" in shoal("analyze", "-", "--central", stdin="").stderr


def test_letters_that_the_terminal_lacks_are_spelled_out(monkeypatch):
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    talk = [
        sighting(f"t{index}", START + 2 * index) | {"user": f"user{index % 50}", "text": f"word{index % 97}"}
        for index in range(400)
    ]
    flood = [
        sighting(f"f{turn}-{index}", START + 200 * turn) | {"user": f"zoë{index}", "text": "buy lantern coin at noon"}
        for turn in range(4)
        for index in range(8)
    ]
    assert r"zo\xeb0" in shoal("analyze", "-", "--central", "--full", stdin=json_lines(talk + flood)).stdout


@pytest.mark.parametrize("where", ["--central", "--nodes=2"])
def test_a_group_says_why_and_a_crowd_can_be_asked_why_not(where):
    def said(user, second, room, text):
        return sighting(f"{user}-{second}", START + second) | {"user": user, "room": room, "text": text}

    lines = [said(f"user{at % 50}", 2 * at, "#talk", f"word{at % 97}") for at in range(400)]
    for at in range(48):
        lines.append(said(f"bot{at % 12}", 200 * (at // 12), "#talk", "buy lantern coin at https://coin.example"))
        lines.append(said(f"new{at // 4}", 17 * at, f"#r{at % 5}", f"new{at // 4} has joined the channel"))

    def shown(*flags):
        return shoal("analyze", "-", where, *flags, stdin=json_lines(lines)).stdout

    assert "likely to be a campaign. Why:" in shown("--full")
    why_not = shown("--why-not", "Joined")
    assert "12 accounts in #r" in why_not and "name their own sender" in why_not
    assert "new1" not in why_not and "lantern" not in why_not


def test_no_text_stays_on_disk_after_a_kill(tmp_path):
    argv, environment = [*SHOAL, "analyze", "-", "--central"], os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(argv, stdin=subprocess.PIPE, env=environment) as process:
        process.stdin.write(json_lines(sighting(f"m{index}", START) for index in range(5000)).encode())
        process.stdin.flush()
        wait_for(lambda: any(file.stat().st_size for file in tmp_path.glob("*/*")), "text to reach the disk")
        process.kill()
    wait_for(lambda: not any(tmp_path.iterdir()), "the folder to go", 30)


@pytest.mark.parametrize(
    ("sightings", "cores", "nodes"),
    [
        (0, 32, 3),
        (550_000, 32, 5),
        (7_000_000, 1, 3),
        (7_000_000, 8, 8),
        (7_000_000, 32, 12),
    ],
)
def test_the_default_cluster_grows_with_the_input_and_the_cores(sightings, cores, nodes):
    assert fitting_nodes(sightings, cores) == nodes


def test_an_error_that_quotes_a_file_cannot_steer_the_terminal(tmp_path):
    rows = [f"{1767225600 + row},user{row},#a,hi \x1b]0;title\x07 \x9b2J there\n" for row in range(30)]
    (path := tmp_path / "no-header.csv").write_text("".join(rows))
    said = shoal("analyze", path, status=1).stderr
    assert "\\x1b]0;title" in said
    assert all(line.isprintable() for line in said.split("\n"))
