"""Which of a version's groups a webhook should hear of, beyond those that are new."""

from typing import Literal, NamedTuple

import xxhash

from shoal.casework.report import Report
from shoal.detector.findings import Group

AlertKind = Literal["group.new", "group.changed", "group.returned"]


class Alert(NamedTuple):
    """`key` is the same each time that the same news is found, so that it is told once."""

    event: AlertKind
    key: str


def alert_about_known(report: Report, group: Group, oldest_version: int) -> Alert | None:
    """A group ruled benign says something else, or one that only its verdict kept in memory is back."""
    if (outdated := (report.outdated or {}).get(group.id)) and outdated.basis:
        news = f"{outdated.at} {outdated.basis.end} {outdated.basis.new_hosts(group)}"
        return Alert("group.changed", f"{group.id}/{xxhash.xxh32_hexdigest(news.encode())}")
    track, standing = report.tracking[group.id], (report.verdicts or {}).get(group.id)
    is_forgotten = track.status == "returning" and (track.compared_with or 0) < oldest_version
    if is_forgotten and standing and standing.verdict != "benign":
        return Alert("group.returned", f"{group.id}/{report.end}")
    return None
