"""Status's troubles about rejected lines, and the manual's alerts and dashboard on a real Prometheus."""

import contextlib
import json
import time
from pathlib import Path
from urllib.parse import urlencode

from shoal.deploy.local.ports import Ports
from shoal.node import rejecting
from shoal.records.receipt import Receipt
from tests.support.cluster import call, json_lines, rig, wait_for
from tests.support.programs import running
from tests.support.scripted import START, sighting

DOCS = Path(__file__).parents[2] / "docs"


def post(cluster, records, node="n0"):
    body = records if isinstance(records, bytes) else json_lines(records).encode()
    return cluster.when_sealed("POST", "/v1/records", body, node).status


def misspelt(count, ts):
    return [{"id": number, "ts": ts, "relay": "broken", "username": "ann", "text": "hi"} for number in range(count)]


def test_status_names_a_sender_whose_lines_are_rejected_until_it_has_recovered():
    def said():
        return [each["text"] for each in cluster.status()["troubles"] if each["cause"] == "lines_rejected"]

    with rig(3, clock=float(START)) as cluster:
        for batch in range(3):
            strays = [{"relay": "sound"}] * 50
            assert (
                post(cluster, [*strays, *(sighting(f"{batch}-{n}", START, relay="sound") for n in range(1000))]) == 200
            )
        assert said() == []
        for node in cluster.names:
            assert post(cluster, misspelt(40, START), node) == 422
        post(cluster, [sighting(number, START, relay="sound") for number in range(2000)])
        assert said() == ["120 lines are rejected (from relay broken)"]
        assert not cluster.status()["healthy"]
        post(cluster, [sighting(number, START, relay="broken") for number in range(400)])
        assert said() == []
        post(cluster, b"\xff not JSON\n" * 200)
        assert said() == ["200 lines are rejected (from token admin)"]


def test_few_senders_are_remembered_and_not_for_long(monkeypatch):
    senders = rejecting.Rejecting()
    for lines in range(1, 100):
        senders.note(f"relay {lines}", lines, Receipt(0, 0, []))
    assert sorted(senders.lines_by_sender().values()) == list(range(100 - rejecting.MOST_SENDERS, 100))
    monkeypatch.setattr(rejecting, "SPELL_S", 0)
    assert senders.lines_by_sender() == {}


@contextlib.contextmanager
def prometheus(cluster, folder):
    """Yields a function that gives the `data` of one of its calls, or None while it is starting."""
    targets = [cluster.url(name).removeprefix("http://") for name in cluster.names]
    job = {"job_name": "shoal", "authorization": {"credentials": cluster.local.tokens["metrics"]}}
    config = {
        "global": {"scrape_interval": "5s", "evaluation_interval": "1s"},
        "rule_files": [str(DOCS / "alerts.yml")],
        "scrape_configs": [job | {"static_configs": [{"targets": targets}]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))

    def ask(path, **parameters):
        with contextlib.suppress(ConnectionError):
            answer = call(f"http://{address}", "GET", f"/api/v1/{path}?{urlencode(parameters)}")
            assert answer.status in (200, 503), answer.body
            return answer.json()["data"] if answer.status == 200 else None

    with Ports() as ports:
        address = f"127.0.0.1:{ports.take_free(1)[0]}"
        flags = {"config.file": folder / "prometheus.yml", "storage.tsdb.path": folder, "web.listen-address": address}
        with running("prometheus", *(f"--{flag}={value}" for flag, value in flags.items()), log=folder / "log"):
            yield ask


def test_prometheus_fills_the_dashboard_and_raises_the_alerts_with_one_series_for_each_relay(tmp_path):
    def series(query):
        return (ask("query", query=query.replace("$__rate_interval", "1m")) or {"result": []})["result"]

    def reporters():
        return {each["metric"]["instance"] for each in series("shoal_relay_silent_seconds")}

    with rig(4, window_s=2, every_s=2, horizon_s=600) as cluster, prometheus(cluster, tmp_path) as ask:
        watermarks = {"watermarks": [{"relay": "r0", "before": time.time()}]}
        assert cluster.when_sealed("POST", "/v1/watermarks", watermarks).status == 200
        for node in cluster.names:
            post(cluster, [sighting(relay, time.time(), relay=f"r{relay}") for relay in range(10)], node)
        post(cluster, misspelt(2000, time.time()), "n2")
        for panel in json.loads((DOCS / "dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                wait_for(lambda query=target["expr"]: series(query), panel["title"])
        wait_for(lambda: series('ALERTS{alertname="ShoalLinesRejected",sender="relay broken"}'), "the alert")
        assert {rule["health"] for group in ask("rules")["groups"] for rule in group["rules"]} == {"ok"}
        wait_for(lambda: len(series("shoal_result_version")) == 4, "every node to be scraped")
        wait_for(lambda: len(series("shoal_relay_silent_seconds")) == 10, "one series for each relay")

        cluster.kill("n0")
        wait_for(lambda: reporters() == {cluster.url("n1").removeprefix("http://")}, "the next node to report")
        wait_for(lambda: series('shoal_trouble{cause="nodes_down"} == 1'), "the trouble")
