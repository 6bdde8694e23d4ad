"""Erasing in the middle of a rolling upgrade from release 0.3.0."""

import asyncio
import os
import signal
import subprocess

import psutil
import pytest

from shoal.client.cluster import Cluster
from shoal.client.erasing import erase
from shoal.node.upgrade import Upgrade
from shoal.runtime.errors import CommandError
from tests.support.cluster import SHOAL, call, json_lines, up, wait_for
from tests.support.release import RELEASE_0_3, release_environment, require_release
from tests.support.scripted import START, sighting


def test_an_upgraded_node_erases_nobody_while_another_runs_the_last_release(tmp_path):
    require_release(RELEASE_0_3)
    released = release_environment(tmp_path / "released", RELEASE_0_3)
    with up(tmp_path / "site", "--nodes", 3, "--clock", START, env=released) as (_, manifest):
        node, token = manifest["nodes"][0], manifest["tokens"]["admin"]

        def post(path, body):
            try:
                answer = call(node["url"], "POST", path, token=token, body=body)
            except OSError:
                return None
            return answer.status != 503 and answer

        def all_are_up():
            return all(each["level"] for each in call(node["url"], "GET", "/v1/upgrade", token=token).json()["nodes"])

        async def erase_through(url):
            async with Cluster.connect([url], token) as cluster:
                while not all(each.level for each in (await cluster.get("/v1/upgrade", Upgrade)).nodes):
                    await asyncio.sleep(0.1)
                await erase(cluster, "ann", None)

        os.kill(node["pid"], signal.SIGKILL)
        wait_for(lambda: not psutil.pid_exists(node["pid"]), "the old node to stop")
        with subprocess.Popen([*SHOAL, "node", "--config", node["argv"][-1]]) as upgraded:
            try:
                line = json_lines([sighting("hers", START + 1, "ann")]).encode()
                assert wait_for(lambda: post("/v1/records", line), "the upgraded node").status == 200
                wait_for(all_are_up, "its links")
                answer = wait_for(lambda: post("/v1/erasures", {"name": "ann"}), "an answer")
                assert (answer.status, b"runs release 0.3.0" in answer.body) == (409, True)
                with pytest.raises(CommandError, match=r"runs release 0\.3\.0"):
                    asyncio.run(erase_through(manifest["nodes"][1]["url"]))
                assert wait_for(lambda: post("/v1/records", line), "an answer").status == 200
            finally:
                upgraded.terminate()
