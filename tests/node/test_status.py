import re
import time
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from shoal import __version__
from shoal.node.gauges import MOST_REASONS, Gauges
from shoal.node.health import Signs, silent_since, summary, troubles, unclosed_since
from shoal.node.status import NodeStatus
from shoal.records.receipt import Receipt, RejectedLine
from shoal.records.times import epoch_seconds
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings
from tests.support.cluster import rig, shoal, wait_for
from tests.support.etcd import require_etcd
from tests.support.scripted import END, START, sighting

CREWS = [("n0", "n1", "n2"), ("n1", "n2", "n3")]


@pytest.mark.parametrize(
    ("changes", "missing", "late_s", "sentence"),
    [
        ({}, 0, 5, "All 4 nodes are up, and nothing is missing."),
        ({2: {"state": "draining"}}, 0, 0, "All 4 nodes are up (n2 is draining), and nothing is missing."),
        ({1: {"shedding": True}}, 0, 0, "All 4 nodes are up (n1 is shedding work), and nothing is missing."),
        ({}, 0, 95, "The refresh is 95 s overdue."),
        ({1: {"backlog": 900_000}}, 0, 0, "n1 is falling behind on saving."),
        ({3: {"disk_full": True}}, 0, 0, "n3 is out of disk space."),
        (
            {0: {"disk_full": True}, 1: {"disk_full": True}},
            0,
            0,
            "n0, n1 are out of disk space, and 1 lane is short of the two nodes that saving needs.",
        ),
        (
            {3: {"state": "down"}, 0: {"copies_short": 1}},
            0,
            0,
            "1 of 4 nodes is down (n3), and 1 copy is waiting for repair.",
        ),
        (
            {0: {"state": "down"}, 1: {"state": "down"}},
            12,
            0,
            "2 of 4 nodes are down (n0, n1), 1 lane is short of the two nodes that saving needs, "
            "and 12 windows are missing from published results.",
        ),
    ],
)
def test_the_summary_is_one_sentence(changes, missing, late_s, sentence):
    nodes = [NodeStatus(name=f"n{n}", url="", **{"state": "up"} | changes.get(n, {})) for n in range(4)]
    assert summary(nodes, troubles(nodes, CREWS, Signs(missing, late_s))) == sentence


@pytest.mark.parametrize(
    ("closed", "opened", "now", "sentence"),
    [
        (9, [9, 10], 1660, "The node is up, and nothing is missing."),
        (9, [9, 10, 11], 1668, "The windows that ended at 1970-01-01T00:27:30Z are not closed."),
        (9, [9], 1619, "The node is up, and nothing is missing."),
        (9, [9], 1621, "No relay has been heard since 1970-01-01T00:25:00Z."),
        (9, [9, 12], 1621, "No relay has been heard since 1970-01-01T00:25:00Z."),
        (9, [], 1621, "The node is up, and nothing is missing."),
    ],
)
def test_a_calendar_that_stands_still_is_unhealthy(closed, opened, now, sentence):
    page = Page(settings=Settings(lanes=12), first=0, closed=-1, floor=0, clock=None).opening(opened)
    page, nodes = page.closing_at((closed + 1) * 150 + 2), [NodeStatus(name="n0", url="", state="up")]
    signs = Signs(unclosed_since=unclosed_since(page, now), silent_since=silent_since(page, now))
    assert summary(nodes, troubles(nodes, [], signs)) == sentence


@pytest.mark.parametrize("value", ["zebulon said this", 'zebulon is not a time\'s "fool"' * 9, "01/02/2026 zebulon"])
def test_a_reason_in_status_does_not_quote_what_stood_for_a_time(value):
    with pytest.raises(ValueError, match="zebulon") as refusal:
        epoch_seconds(value)
    (gauges := Gauges()).note_receipt(Receipt(0, 0, [RejectedLine(1, str(refusal.value))]), 0.1)
    (reason,) = gauges.rejections
    assert reason.startswith(('"ts" is not a time;', '"ts" does not say')) and "zebulon" not in reason


def test_reasons_are_counted_by_kind_in_bounded_space():
    gauges = Gauges()
    old = [f"ts is {age} s old, and the limit is 3600 s" for age in (4000, 5000)]
    gauges.note_receipt(Receipt(0, 0, [RejectedLine(1, reason) for reason in [*old, *map(str, range(100))]]), 0.1)
    assert gauges.rejections["ts is N s old, and the limit is 3600 s"] == 2
    assert (len(gauges.rejections), gauges.rejections.total()) == (MOST_REASONS + 1, 102)


def test_status_and_metrics_follow_what_happens():
    def figures():
        families = text_string_to_metric_families(cluster.call("GET", "/metrics").body.decode())
        return {sample.name: sample.value for family in families for sample in family.samples}

    with rig(1, clock=float(START)) as cluster:
        cluster.save([sighting("a", START + 1), {}])
        cluster.close_through(START + 150)
        cluster.save([sighting("late", START + 2)])
        slots = [{"start": START, "open": False, "unsealed": []}, {"start": START + 150, "open": True, "unsealed": []}]
        wait_for(lambda: cluster.status()["slots"] == slots, "the first slot to be sealed")
        assert "2 saved, 1 of them late; 1 rejected" in shoal("status", "--cluster", cluster.directory).stdout
        assert shoal("--version").stdout == f"shoal {__version__}\n"
        assert [node["release"] for node in cluster.status()["nodes"]] == [__version__]
        assert "shoal_refresh_lag_seconds" not in figures()

        cluster.close_through(END)
        cluster.latest()
        expected = {
            "shoal_refresh_lag_seconds": cluster.settings.grace_s,
            "shoal_acknowledgement_seconds_count": 2,
            "shoal_backlog_records": 0,
            "shoal_missing_windows": 0,
            "shoal_copies_short": 0,
            "shoal_disk_full": 0,
            "shoal_records_late_total": 1,
            "shoal_records_rejected_total": 1,
        }
        wait_for(lambda: figures().items() >= expected.items(), "the metrics")


def test_a_dead_etcd_member_shows_in_status_and_metrics_that_the_example_alerts_can_use():
    require_etcd()
    with rig(1, etcd=True) as cluster:
        cluster.save([sighting("a", time.time(), relay="r1"), sighting("old", 1, relay="r1"), {}])
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        url = cluster.local.etcd["etcd1"].url
        cluster.local.processes["etcd1"].terminate()
        wait_for(lambda: cluster.status()["summary"] == f"1 etcd member is down ({url}).", "the member to be missed")
        metrics = cluster.when_sealed("GET", "/metrics").body.decode()
        assert f'shoal_ledger_member_up{{member="{url}"}} 0.0' in metrics

        rules = (Path(__file__).parents[2] / "docs" / "alerts.yml").read_text()
        samples = {sample.name for family in text_string_to_metric_families(metrics) for sample in family.samples}
        assert set(re.findall(r"shoal_\w+", rules)) - {"shoal_relays"} <= samples  # that needs a result
        cluster.local.processes["etcd1"].wait()
        cluster.local.start("etcd1")
        wait_for(lambda: cluster.status()["healthy"], "the member to be back")
