"""The figures of the whole cluster. One node gives them, so that a relay has one series and not one for each node."""

import asyncio
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily

from shoal.casework.queue.answers import Tally
from shoal.casework.report import Report
from shoal.node.health import by_sender
from shoal.node.parts import Parts
from shoal.node.status import Cause
from shoal.node.survey import Surveyed, survey
from shoal.runtime.tasks import or_none


def labelled(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"shoal_{name}", meaning, labels=[label])
    for key, value in sorted(values.items()):
        family.add_metric([key], value)
    return family


def _is_reporter(parts: Parts) -> bool:
    """The first node that is not away."""
    calendar = parts.keeper.calendar
    names = (member.name for member in calendar.roster.members if member.name not in calendar.page.away)
    return next(names, None) == parts.keeper.name


async def cluster_figures(parts: Parts) -> list[Metric]:
    """None on the other nodes, and none that cannot be had just now."""
    if not _is_reporter(parts):
        return []
    if parts.access.gate.is_cut_off:
        return list(_of_status(await survey(parts)))
    surveyed, report, queue = await asyncio.gather(
        or_none(survey(parts)), or_none(_latest_report(parts)), or_none(_of_queue(parts))
    )
    return [*(_of_status(surveyed) if surveyed else ()), *(_of_report(report) if report else ()), *(queue or ())]


async def _of_queue(parts: Parts) -> list[Metric]:
    if not await parts.refresher.archive.groups.is_in_use():
        return []
    queue, now = await parts.casework.queue.whole(), parts.keeper.liveness.now()

    def figures() -> list[Metric]:
        tallies = Counter(map(queue.tally_of, queue.groups.values()))
        waiting = list(filter(queue.is_open, queue.groups.values()))
        oldest = min((each.first_seen for each in waiting if not each.ruling), default=now)
        by_verdict = {tally: tallies[tally] for tally in get_args(Tally)}
        return [
            labelled("queue_groups", "Groups in all retained results", "verdict", by_verdict),
            GaugeMetricFamily("shoal_queue_open", "Groups that wait for an analyst", len(waiting)),
            GaugeMetricFamily("shoal_queue_claimed", "Groups that an analyst has claimed", len(queue.claims)),
            GaugeMetricFamily(
                "shoal_queue_oldest_seconds", "The longest wait for a first verdict", max(now - oldest, 0)
            ),
        ]

    return await asyncio.to_thread(figures)


async def _latest_report(parts: Parts) -> Report | None:
    archive = parts.refresher.archive
    result = await archive.result(archive.head.latest) if archive.head.latest else None
    return await parts.casework.report(result, None) if result else None


def _of_status(surveyed: Surveyed) -> Iterator[Metric]:
    status, heard = surveyed
    causes = {trouble.cause for trouble in status.troubles}
    is_wrong = {cause: int(cause in causes) for cause in get_args(Cause)}
    yield labelled("trouble", "1 while status has a trouble with this cause", "cause", is_wrong)
    waiting = {"passed_over": status.behind.passed_over, "reissue": status.behind.reissues}
    yield labelled("ranges_waiting", "Earlier ranges that wait to be analysed", "kind", waiting)
    if status.long.version and status.long.end:
        yield GaugeMetricFamily("shoal_long_version", "The newest long result", status.long.version)
        yield GaugeMetricFamily("shoal_long_age_seconds", "Since its range ended", status.now - status.long.end)
    silent_s = {relay: status.now - last.at for relay, last in heard.items()}
    yield labelled("relay_silent_seconds", "Since any node last heard the relay", "relay", silent_s)
    untimely = by_sender(node.untimely_relays for node in status.nodes)
    yield labelled("relay_untimely_lines", "Lines lately refused as too old or too far ahead", "relay", untimely)
    rejected = by_sender(node.rejected_senders for node in status.nodes)
    yield labelled("sender_rejected_lines", "Lines lately rejected from a sender that loses many", "sender", rejected)


def _of_report(report: Report) -> Iterator[Metric]:
    groups, members = Counter({"none": 0}), Counter({"none": 0})
    for group in report.groups:
        ruling = (report.verdicts or {}).get(group.id)
        unruled = "hidden" if group.id in (report.by_rule or {}) else "none"
        groups[verdict := (ruling.verdict if ruling else None) or unruled] += 1
        members[verdict] += len(group.members)
    yield labelled("groups", "Groups in the latest result", "verdict", groups)
    yield labelled("group_members", "Members of the groups in the latest result", "verdict", members)
    states = Counter(each.state for each in report.coverage.delivery)
    delivered = {state: states[state] for state in ("complete", "behind", "unknown")}
    yield labelled("relays", "Relays by how far the latest result had them delivered", "delivery", delivered)
    lacking_s = {each.relay: each.lacking_s for each in report.coverage.relays_that_are("behind")}
    yield labelled(
        "relay_behind_seconds", "Of the latest result's range, in which it may lack the relay", "relay", lacking_s
    )
    yield GaugeMetricFamily("shoal_result_messages", "Messages that the latest result counts", report.messages)
