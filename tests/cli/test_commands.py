"""The commands that a user types, against real nodes."""

import gzip
import json
import os
import re
import subprocess

import pytest

from shoal.cli.main import COMMANDS
from tests.support.cluster import SHOAL, call, json_lines, rig, shoal, shoal_json
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting

RECORDS = chatter(100) + bots(2)
ONE_BAD_LINE = json_lines([sighting("a", START)]) + "\noops\n" + json_lines([sighting("b", START)])


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    """The flags that name a cluster with one result."""
    path = tmp_path_factory.mktemp("input") / "chat.jsonl.gz"
    path.write_bytes(gzip.compress(json_lines(RECORDS).encode()))
    (copy := path.with_name("copy.jsonl.gz")).write_bytes(path.read_bytes())
    with rig(3, clock=START) as cluster:
        assert shoal_json("send", path, copy, "--cluster", cluster.directory)["saved"] == 2 * len(RECORDS)
        cluster.close_through(END)
        cluster.latest()
        yield "--cluster", cluster.directory


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_has_help(command):
    assert shoal(command, "--help").stdout.startswith(f"usage: shoal {command}")


def test_groups_shows_a_table_or_json(published):
    result = shoal_json("groups", *published, "--version", 1)
    assert (result["messages"], member_lists(result)) == (len(RECORDS), [bot_names(0), bot_names(1)])
    assert result["groups"][0]["id"] in shoal("groups", *published).stdout
    in_full = shoal("groups", *published, "--full").stdout
    assert all(name in in_full for name in bot_names(0))
    assert "404" in shoal("groups", *published, "--version", 99, status=1).stderr


def test_query_takes_iso_times_and_rooms(published):
    result = shoal_json("query", *published, "--from", "2026-01-01T00:00", "--to", START + 300, "--rooms", "#room3")
    expected = sum(record["room"] == "#room3" and record["ts"] < START + 300 for record in RECORDS)
    assert (result["version"], result["messages"]) == (None, expected)


def test_query_explains_an_open_range(published):
    assert "--wait" in shoal("query", *published, "--from", START, "--to", END + 150, "--wait", 0, status=1).stderr


def test_status_lists_every_node(published):
    assert re.findall(r"^(n\d) ", shoal("status", *published).stdout, re.MULTILINE) == ["n0", "n1", "n2"]
    assert shoal_json("status", *published)["latest_version"] == 1


def test_a_wrong_token_ends_a_send_at_once(published):
    assert "401" in shoal("send", "-", *published, status=1, env=os.environ | {"SHOAL_TOKEN": "wrong"}).stderr


def test_send_reports_rejected_lines_by_their_number_in_the_file(tmp_path):
    path = tmp_path / "chat.jsonl"
    path.write_text(json_lines(chatter(4000)) + ONE_BAD_LINE)  # several requests long
    with rig(3, clock=START) as cluster:
        where = "--cluster", cluster.directory
        done = shoal("send", path, *where, status=1)
        assert done.stdout == "20,002 saved (0 late), 1 rejected\n"
        assert done.stderr.startswith(f"{path}:20003: the line is not a JSON object")
        shoal("send", "-", *where, "--strict", stdin=ONE_BAD_LINE, status=1)
        shoal("send", "-", *where, stdin="oops\n", status=1)
        assert "nothing was sent" in shoal("send", path, tmp_path / "absent", *where, status=1).stderr


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_send_goes_on_when_a_node_fails_in_mid_stream(fault):
    records = chatter(6000)
    with rig(4, clock=START) as cluster:
        argv = [*SHOAL, "send", "-", "--cluster", cluster.directory, "--json"]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as send:
            send.stdin.write(json_lines(records[:10_000]))
            getattr(cluster, fault)("n1")
            printed, _ = send.communicate(json_lines(records[10_000:]))
        assert json.loads(printed) == {"saved": len(records), "late": 0, "rejected": 0}
        cluster.close_through(END)
        assert cluster.latest()["messages"] == len(records)


@pytest.mark.parametrize("where", ["--central", "--nodes=3"])
def test_analyze_reports_rejected_lines_once_and_counts_the_rest(where):
    done = shoal("analyze", "-", where, stdin=ONE_BAD_LINE)
    assert done.stderr.count("standard input:3: ") == 1
    assert "0 groups in 2 messages from 1 user" in done.stdout
    assert "cannot read absent.jsonl" in shoal("analyze", "absent.jsonl", where, status=1).stderr


def test_the_demo_matches_the_central_run_and_can_stay_up():
    with subprocess.Popen([*SHOAL, "demo", "--users", "1500", "--keep"], stdout=subprocess.PIPE, text=True) as demo:
        try:
            printed = ""
            while "Ctrl-C" not in printed and (line := demo.stdout.readline()):
                printed += line
            assert "Central run: MATCH" in printed and re.search(r"Found: [1-9]", printed)
            url, token = re.search(r"Console: (\S+)/#token=(\w+)", printed).groups()
            assert call(url, "GET", "/v1/results/latest", token=token).json()["groups"]
            assert call(url, "POST", "/v1/records", token=token, body=b"").status == 403
            assert call(url, "GET", "/v1/search", token=re.search(r"search\?token=(\w+)", printed)[1]).status == 200
        finally:
            demo.terminate()
    assert demo.returncode == 0
