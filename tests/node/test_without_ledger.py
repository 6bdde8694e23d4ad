"""What a cluster still says while its ledger has no quorum."""

import json
import time

from shoal.client.cluster import Cluster, Unavailable
from tests.support.site import START, Site, all_up, eventually, shoal


async def test_status_and_metrics_say_since_when_the_ledger_is_away_and_all_else_is_refused(tmp_path):
    async def is_refused():
        async with Cluster.open(site.operator) as cluster:
            try:
                return not await cluster.request("GET", "/v1/results", patience_s=0)
            except Unavailable as error:
                return "cannot reach the ledger" in str(error)

    async def is_healthy():
        return (await shoal("status", "--check", "--cluster", monitor))[0] == 0

    with Site.at(tmp_path) as site:
        hosts, monitor = map(site.address, (1, 2, 3)), site.operator / "clients" / "metrics"
        await shoal("init", *hosts, "--etcd", site.address(4), "--dir", site.operator, "--clock", START)
        for number in (4, 1, 2, 3):
            site.start(number)
        await all_up(site)
        stopped_at = time.time()
        await site.stop(4)
        await eventually(is_refused, True)

        status = json.loads(await site.request("metrics", "GET", "/v1/status"))
        assert not status["healthy"] and [each["cause"] for each in status["troubles"]] == ["ledger_unavailable"]
        assert stopped_at - 60 < status["ledger_unavailable_since"] < time.time()
        assert sorted(node["state"] for node in status["nodes"]) == ["unknown", "unknown", "up"]
        assert list(status["ledger_members"].values()) == [False]
        lines = (await site.request("metrics", "GET", "/metrics")).decode().splitlines()
        [lasted] = (line.split()[1] for line in lines if line.startswith("shoal_ledger_unavailable_seconds"))
        assert float(lasted) > 5
        assert await shoal("status", "--cluster", monitor) == (0, "")
        assert await shoal("status", "--check", "--cluster", monitor) == (1, "")

        site.start(4, copy=False)
        await eventually(is_healthy, True)
