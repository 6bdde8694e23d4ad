"""Which alert a group is owed. Its key is the same each time that the same news is found, so each is sent once."""

from typing import Literal

import xxhash

from shoal.casework.basis import Basis
from shoal.casework.report import Report
from shoal.detector.findings import Group
from shoal.records.keywords import keyword_hash

AlertKind = Literal["group.new", "group.changed", "group.returned"]
MARK_DIGITS = 12  # as long as a group's id


def alert_key(report: Report, group: Group, oldest_version: int, known: dict[str, None]) -> str:
    """The group's id, unless it was ruled benign and says something else, or only its verdict kept it known.

    The words of a change are noted in `known`, so that a further change can be told from it.
    """
    if (outdated := (report.outdated or {}).get(group.id)) and outdated.basis:
        news = f"{outdated.at} {outdated.basis.end} {outdated.basis.new_hosts(group)}"
        return _key_of_change(
            f"{group.id}/changed/{xxhash.xxh32_hexdigest(news.encode())}", group, outdated.basis, known
        )
    track, standing = report.tracking[group.id], (report.verdicts or {}).get(group.id)
    is_back = track.status == "returning" and (track.compared_with or 0) < oldest_version
    if is_back and not (standing and standing.verdict == "benign"):
        return f"{group.id}/returned/{report.end}"
    return group.id


def _key_of_change(first: str, group: Group, basis: Basis, known: dict[str, None]) -> str:
    """A change is news again if half of the group's keywords are new both to the verdict and to the earlier calls."""

    def mark(word: int | None) -> str:
        return xxhash.xxh3_64_hexdigest(f"{first} {word}".encode())[:MARK_DIGITS]

    new = [each for each in (mark(keyword_hash(word)) for word in basis.new_words(group)) if each not in known]
    is_first = mark(None) not in known
    if not is_first and 2 * len(new) < max(len(group.keywords), 1):
        return first
    known |= dict.fromkeys([mark(None), *new])
    return first if is_first else f"{first}/{min(new)}"


def kind_of(key: str) -> AlertKind:
    return "group.changed" if "/changed/" in key else "group.returned" if "/returned/" in key else "group.new"
