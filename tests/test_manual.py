"""Runs the guides' commands as they are written, and checks the links between the pages."""

import asyncio
import contextlib
import csv
import os
import re
import shlex
import subprocess
import time
from pathlib import Path

import pytest

from shoal.client.cluster import Cluster
from tests.support.cluster import SHOAL, json_lines, shoal, shoal_json, wait_for
from tests.support.scripted import bot_names, bots, chatter, sighting
from tests.support.site import Site

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/README.md")]


RECOVERY = "When two zones are lost"  # tests/cluster/test_recovery.py runs this section


def commands_of(guide, is_wanted=lambda section: not section.startswith(RECOVERY)):
    text = "".join(filter(is_wanted, (ROOT / "docs" / guide).read_text().split("\n## ")))
    blocks = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    return [line for block in blocks for line in block.splitlines()]


class Reader:
    """Types each command, with this test's own values in place of the guide's examples."""

    def __init__(self, folder, stack):
        self.folder, self.stack, self.values, self.environment = folder, stack, {}, dict(os.environ)

    def run(self, line):
        words = [self.values.get(word, word) for word in shlex.split(line)]
        if words[0] == "export":
            self.environment.update([words[1].split("=")])
            return ""
        assert words[0] == "shoal", line
        if words[-1] != "&":
            return shoal(*words[1:], cwd=self.folder, env=self.environment).stdout
        process = self.stack.enter_context(subprocess.Popen([*SHOAL, *words[1:-1]], cwd=self.folder))
        self.stack.callback(process.terminate)
        return ""

    def wait_until_started(self, cluster):
        """The guide says to ask again while the hosts are still starting."""
        ask = [*SHOAL, "status", "--cluster", cluster]
        wait_for(lambda: not subprocess.run(ask, cwd=self.folder, capture_output=True).returncode, "a host to start")

    def wait_until_healthy(self, cluster):
        wait_for((self.folder / cluster / "cluster.json").exists, "the cluster's file")
        check = [*SHOAL, "status", "--check", "--cluster", cluster]
        wait_for(
            lambda: not subprocess.run(check, cwd=self.folder, capture_output=True).returncode, "a healthy cluster"
        )


def test_the_commands_of_both_guides_work_in_their_order(tmp_path):
    start = int(time.time()) // 900 * 900 - 1800
    records = [*chatter(100, start, start + 900), *bots(1, start), sighting("mine", start + 1, "alice")]
    (tmp_path / "relay.jsonl").write_text(json_lines(each | {"relay": "r0"} for each in records))

    def follow_the_analysts_guide():
        [group] = shoal_json("groups", "--wait", 100, "--cluster", tmp_path / "for-ana")["groups"]
        assert group["members"] == bot_names(0)
        reader.values |= {"ID": group["id"], "NAME": group["members"][0]}
        reader.values |= {"2026-01-01T00:00": str(start), "2026-01-01T00:15": str(start + 900)}
        said = {line: reader.run(line) for line in commands_of("analyst.md")}
        assert group["id"] in said["shoal groups"] and group["id"] in said["shoal lookup --user NAME"]
        rows = csv.DictReader((tmp_path / "groups.csv").read_text().splitlines())
        excepted = {reader.values["NAME"]: ""}  # the guide leaves them out, and its undoing does not take that back
        assert {row["member"]: row["verdict"] for row in rows} == dict.fromkeys(group["members"], "watch") | excepted
        assert group["id"] in (tmp_path / "case.json").read_text()

    with Site.at(tmp_path) as site, contextlib.ExitStack() as stack:
        reader = Reader(tmp_path, stack)
        for number in (1, 2, 3):
            reader.values[f"relay{number}.example"] = site.address(number)
            reader.values[f"site/hosts/relay{number}.example"] = f"site/hosts/{site.address(number).replace(':', '_')}"
        for line in commands_of("operator.md"):
            if line == "shoal status --cluster site":
                reader.wait_until_started("site")
            if line.startswith("shoal status --check"):
                move_clock(tmp_path / "site", start + 903)
                follow_the_analysts_guide()
                reader.wait_until_healthy("site")
            if line.startswith("shoal verify"):
                reader.wait_until_healthy("trial")
            reader.run(f"{line} --clock {start + 890}" if line.startswith("shoal init") else line)
        assert "watch" in shoal("verdict", "--cluster", tmp_path / "trial").stdout


def move_clock(folder, now):
    """So that the test need not wait for the quarter hour."""

    async def move():
        async with Cluster.open(folder) as cluster:
            await cluster.request("POST", "/v1/clock", json={"now": now})

    asyncio.run(move())


def anchors_of(page):
    headings = re.findall(r"(?m)^#+ (.*)$", page.read_text())
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", sorted(PAGES), ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_leads_somewhere(page):
    def leads_somewhere(link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return target.exists() and (not anchor or anchor in anchors_of(target))

    links = re.findall(r"\]\((?!\w+:)([^)\s]+)\)", page.read_text())
    assert [link for link in links if not leads_somewhere(link)] == []
