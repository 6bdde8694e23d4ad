"""Which alert a group is owed. Its key is the same each time that the same news is found, so each is sent once."""

from typing import Literal

import xxhash

from shoal.casework.report import Report
from shoal.detector.findings import Group

AlertKind = Literal["group.new", "group.changed", "group.returned"]


def alert_key(report: Report, group: Group, oldest_version: int) -> str:
    """The group's id, unless it was ruled benign and says something else, or only its verdict kept it known."""
    if (outdated := (report.outdated or {}).get(group.id)) and outdated.basis:
        news = f"{outdated.at} {outdated.basis.end} {outdated.basis.new_hosts(group)}"
        return f"{group.id}/changed/{xxhash.xxh32_hexdigest(news.encode())}"
    track, standing = report.tracking[group.id], (report.verdicts or {}).get(group.id)
    is_back = track.status == "returning" and (track.compared_with or 0) < oldest_version
    if is_back and not (standing and standing.verdict == "benign"):
        return f"{group.id}/returned/{report.end}"
    return group.id


def kind_of(key: str) -> AlertKind:
    return "group.changed" if "/changed/" in key else "group.returned" if "/returned/" in key else "group.new"
