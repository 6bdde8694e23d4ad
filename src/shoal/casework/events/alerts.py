"""Which alerts a group is owed. A key is the same each time that the same news is found, so each is sent once."""

from collections.abc import Container, Iterator, Set
from functools import partial

import xxhash

from shoal.casework.basis import Basis
from shoal.casework.decisions import Finding, Ruling
from shoal.casework.events.webhook import EventKind
from shoal.casework.report import Report
from shoal.detector.findings import Group
from shoal.records.keywords import keyword_hash
from shoal.refresh.result import is_long

MARK_DIGITS = 12  # as long as a group's id
_KINDS: dict[str, EventKind] = {
    "": "group.new",
    "escaped": "group.new",
    "changed": "group.changed",
    "returned": "group.returned",
    "grown": "group.grown",
}


class AlertReport(Report, kw_only=True):
    """With the groups that have `escaped` a benign rule in its version, and the pools that are `resting`."""

    escaped: Set[str] = frozenset()
    resting: Set[str] = frozenset()

    @property
    def needing_attention(self) -> list[Group]:
        return [each for each in super().needing_attention if each.id not in self.resting]

    def key_of_escape(self, group: Group) -> str | None:
        return f"{group.id}/escaped/{self.version}" if group.id in self.escaped else None


def alert_keys(report: Report, oldest: tuple[int, int], known: dict[str, None]) -> Iterator[tuple[Group, str]]:
    """What has been told of a change or a growth is noted in `known`, so that a further one can be told from it.

    `oldest` has the first retained version of each series.
    """
    peaks = dict(each.split("=") for each in known if "=" in each)
    for group in report.needing_attention:
        yield group, _key_of_appearance(report, group, oldest, known)
        if (watch := _verdict_on(report, group.id, "watch")) and (newcomers := _newcomers(report, group, watch)):
            mark = _mark(f"{group.id} {watch.member_list_id}", watch.at)
            peak = int(peaks.get(mark, 0))
            known.pop(f"{mark}={peak}", None)
            known[f"{mark}={max(peak, newcomers)}"] = None
            if newcomers > peak:
                yield group, f"{group.id}/grown/{mark}/{newcomers}"
        elif (ban := _verdict_on(report, group.id, "coordinated")) and (
            key := _key_of_growth(report, group, ban, known)
        ):
            yield group, key


def _key_of_growth(report: Report, group: Group, ban: Ruling, known: dict[str, None]) -> str | None:
    """Members whom a ban does not cover are news when it is new, and again whenever one of them has just joined."""
    if not (newcomers := report.cover_of(group).newcomers):
        return None
    is_first = (mark := _mark(f"{group.id} {ban.member_list_id}", ban.at)) not in known
    key = f"{group.id}/grown/{mark}/{_mark(repr(newcomers), None)}"
    known[mark] = None
    return key if is_first or not set(report.tracking[group.id].joined).isdisjoint(newcomers) else None


def kind_for(key: str, report: Report, wanted: Container[EventKind]) -> EventKind | None:
    """The name under which a webhook hears of an alert, if it does. A watched group's return has two."""
    group, news, *_ = f"{key}/".split("/")
    kind: EventKind = "campaign.new" if report.long and _KINDS[news] == "group.new" else _KINDS[news]
    if kind in wanted:
        return kind
    is_watched = news == "returned" and _verdict_on(report, group, "watch")
    return "watch.matched" if is_watched and "watch.matched" in wanted else None


def _verdict_on(report: Report, group: str, *findings: Finding) -> Ruling | None:
    """The group's verdict, if that is one of these and was not given on a later range."""
    ruling = (report.verdicts or {}).get(group)
    return ruling if ruling and ruling.verdict in findings and _ruled_end(ruling) <= report.end else None


def _ruled_end(ruling: Ruling) -> int:
    return ruling.basis.end if ruling.basis else 0


def _newcomers(report: Report, group: Group, watch: Ruling) -> int:
    """How many members were not there to be shown with the verdict. Without its member list, sizes must do."""
    if (cover := report.cover_of(group)).is_known:
        return cover.unseen
    return max(len(group.members) - watch.basis.size, 0) if watch.basis and watch.basis.size else 0


def _key_of_appearance(report: Report, group: Group, oldest: tuple[int, int], known: dict[str, None]) -> str:
    """The group's id, unless it was ruled benign and says something else, or it is back.

    A watched or banned group is back after any gap, and another once only its verdict has kept it known.
    """
    if (outdated := (report.outdated or {}).get(group.id)) and outdated.basis:
        news = f"{outdated.at} {outdated.basis.end} {outdated.basis.new_hosts(group)}"
        return _key_of_change(
            f"{group.id}/changed/{xxhash.xxh32_hexdigest(news.encode())}", group, outdated.basis, known
        )
    track, standing = report.tracking[group.id], (report.verdicts or {}).get(group.id)
    is_awaited = (ruling := _verdict_on(report, group.id, "watch", "coordinated")) and _ruled_end(ruling) < report.end
    last = track.compared_with or 0
    is_back = track.status == "returning" and (is_awaited or last < oldest[is_long(last)])
    if is_back and not (standing and standing.verdict == "benign"):
        return f"{group.id}/returned/{report.end}"
    return group.id


def _key_of_change(first: str, group: Group, basis: Basis, known: dict[str, None]) -> str:
    """A change is news again if half of the group's keywords are new both to the verdict and to the earlier calls."""
    mark = partial(_mark, first)
    new = [each for each in (mark(keyword_hash(word)) for word in basis.new_words(group)) if each not in known]
    is_first = mark(None) not in known
    if not is_first and 2 * len(new) < max(len(group.keywords), 1):
        return first
    known |= dict.fromkeys([mark(None), *new])
    return first if is_first else f"{first}/{min(new)}"


def _mark(news: str, detail: int | None) -> str:
    return xxhash.xxh3_64_hexdigest(f"{news} {detail}".encode())[:MARK_DIGITS]
