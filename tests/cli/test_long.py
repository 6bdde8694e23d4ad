import json

from shoal import analyze
from tests.support.cluster import shoal, shoal_json


def test_generated_days_are_analysed_by_the_command_and_from_python(tmp_path):
    shoal("generate", "--days", 2, "--users", 600, "--groups", 8, "--relays", 3, "--out", tmp_path)
    files, truth = sorted(tmp_path.glob("relay-*")), json.loads((tmp_path / "truth.json").read_text())
    result = shoal_json("analyze", "--long", *files)
    found = [group["members"] for group in result["groups"]]
    assert result["messages"] == truth["unique_messages"]
    assert sum(planted["members"] in found for planted in truth["groups"]) >= 5
    assert [group.members for group in analyze(files, long=True).groups] == found


def test_an_empty_file_has_no_long_groups(tmp_path):
    (tmp_path / "chat.jsonl").touch()
    assert shoal_json("analyze", "--long", tmp_path / "chat.jsonl")["groups"] == []


def test_flags_that_would_be_ignored_are_refused(tmp_path):
    assert "no --nodes" in shoal("analyze", "--long", "--nodes", 3, tmp_path, status=1).stderr
    assert "no --seconds" in shoal("generate", "--days", 1, "--seconds", 5, "--out", tmp_path, status=1).stderr
    assert "20,000,000" in shoal("generate", "--days", 3, "--users", 10**6, "--out", tmp_path, status=1).stderr
