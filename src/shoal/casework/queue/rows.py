"""What the queue answers, and how it chooses and orders its rows. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Annotated, NamedTuple

import msgspec
import xxhash
from msgspec import UNSET

from shoal.casework.filters import Text
from shoal.casework.queue.answers import DayCount, QueueOrder, QueuePage, QueueRow, QueueStanding, Related, RowChange
from shoal.casework.queue.claims import Claimed
from shoal.casework.queue.related import Relations
from shoal.casework.term import Term
from shoal.records.readings import room_among
from shoal.refresh.groups.record import GroupSummary
from shoal.refresh.groups.standing import NO_STANDING, Noticed

DAY_S = 86_400

Count = Annotated[int, msgspec.Meta(ge=0, lt=10**9)]
Probability = Annotated[float, msgspec.Meta(ge=0, le=1)]


class QueueFilter(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """With `since`, only the groups that are new or have changed, going by records that were read after that time.

    The `open` groups wait for an analyst: they have no verdict, or have changed since it in a way that matters. The
    `hidden` ones fit a benign rule. An `assignee` of `-` means nobody. A `keyword` may also be a site.
    A group with no probability passes neither bound on it, and is sorted last by it.
    """

    since: Annotated[float, msgspec.Meta(ge=0, lt=10**11)] | None = None
    verdict: QueueStanding | None = None
    assignee: Text | None = None
    keyword: Text | None = None
    room: Text | None = None
    rule: Text | None = None
    min_size: Count = 0
    min_probability: Probability | None = None
    max_probability: Probability | None = None
    group: tuple[Text, ...] = ()
    sort: QueueOrder = "last_seen"
    offset: Count = 0
    limit: Count | None = None
    full: bool = False


class WholeQueue(NamedTuple):
    """Every group that is shown, with its claim and the rule that hides it. `oldest` is the first retained version."""

    groups: Mapping[str, GroupSummary]
    claims: Claimed
    rules: Mapping[str, str]
    oldest: int
    allowlisted: int = 0
    unread: Sequence[int] = ()
    resting: Container[str] = ()  # pools that add nothing to their parts

    def tally_of(self, group: GroupSummary) -> str:
        return "hidden" if group.id in self.rules else group.verdict or "none"

    def is_open(self, group: GroupSummary) -> bool:
        """A harmless crowd's members come and go, and a known campaign may well return, so neither opens a group."""
        if not group.verdict:
            return group.id not in self.rules and group.id not in self.resting
        changes = _since_verdict(group)
        if group.verdict == "benign":
            return "outdated" in changes or "parted" in changes
        return any(each != "returned" or group.verdict == "watch" for each in changes)

    def assignee_of(self, group: GroupSummary) -> str | None:
        return claim.by if (claim := self.claims.get(group.id)) else None

    def page(self, asked: QueueFilter) -> QueuePage:
        passed = list(self.groups.values())
        for test in self._tests(asked):
            passed = list(filter(test, passed))
        passed.sort(key=lambda each: (-(getattr(each, asked.sort) or 0), -each.score, each.id))
        shown = passed[asked.offset :][: asked.limit]
        relations = Relations(self.groups.values() if shown else (), shown, self.oldest)
        rows = [self._row(each, asked.since, relations.of(each)) for each in shown]
        waiting = sum(map(self.is_open, self.groups.values()))
        facts = [(it.id, it.version, it.size, self.tally_of(it), it.ruling and it.ruling.at) for it in passed]
        fingerprint = xxhash.xxh3_64_hexdigest(msgspec.json.encode(facts))
        return QueuePage(rows, len(passed), waiting, self.allowlisted, self.days(), list(self.unread), fingerprint)

    def days(self) -> list[DayCount]:
        """Oldest first. A range that ends at midnight belongs to the day before."""
        counts = defaultdict[int, Counter[str]](Counter)
        for group in self.groups.values():
            counts[(group.first_seen - 1) // DAY_S][self.tally_of(group)] += 1
        return [DayCount(str(datetime.fromtimestamp(day * DAY_S, UTC).date()), **counts[day]) for day in sorted(counts)]

    def _tests(self, asked: QueueFilter) -> Iterable[Callable[[GroupSummary], object]]:
        if asked.group:
            yield lambda each: each.id in asked.group
        if asked.since is not None:
            yield lambda each: _changes(each, asked.since)
        if asked.verdict:
            yield self.is_open if asked.verdict == "open" else lambda each: self.tally_of(each) == asked.verdict
        if asked.assignee:
            yield lambda each: (self.assignee_of(each) or "-") == asked.assignee
        if asked.keyword:
            term = Term("keyword", asked.keyword).meant_among(each.said for each in self.groups.values())
            yield lambda each: term.is_among(each.said)
        if asked.room:
            known = {room for each in self.groups.values() for room in each.rooms}
            meant = room_among(asked.room, known)
            yield lambda each: meant in each.rooms
        if asked.rule:
            yield lambda each: self.rules.get(each.id) == asked.rule
        if asked.min_size:
            yield lambda each: each.size >= asked.min_size
        if asked.min_probability is not None or asked.max_probability is not None:
            least, most = asked.min_probability or 0, 1 if asked.max_probability is None else asked.max_probability
            yield lambda each: each.probability is not None and least <= each.probability <= most

    def _row(self, group: GroupSummary, since: float | None, related: list[Related]) -> QueueRow:
        ruling = group.ruling
        return QueueRow(
            id=group.id,
            size=group.size,
            first_seen=group.first_seen,
            last_seen=group.last_seen,
            version=group.version_from(self.oldest),
            score=group.score,
            pattern=group.pattern,
            keywords=group.keywords,
            rooms=group.rooms,
            changes=_changes(group, since),
            verdict=group.verdict,
            ruled_by=ruling.by if ruling else None,
            ruled_at=ruling.at if ruling else None,
            since_verdict=_since_verdict(group),
            unseen=ruling.unseen if ruling else 0,
            assignee=self.assignee_of(group),
            rule=self.rules.get(group.id),
            related=related,
            parts=group.parts,
            added_links=UNSET if group.id in self.rules else group.added_links or UNSET,
            long_version=group.long_version or UNSET,
            probability=group.probability,
        )


def _changes(group: GroupSummary, since: float | None) -> list[RowChange]:
    """Those noticed after that time, though their ranges may be older. Without one, those of its last range."""
    noticed, standing = dict(group.noticed), group.standing or NO_STANDING
    ends: dict[RowChange, int] = {
        "new": group.first_seen,
        "returned": group.returned_at,
        "grown": group.grown_at,
        "new_link": group.linked_at,
        "new_script": group.reworded_at,
    }
    times = [(change, Noticed(max(end, noticed.get(change, 0)), end)) for change, end in ends.items()]
    times += [*(("new_link", when) for when, _ in standing.added[:1]), ("escaped", standing.escaped)]
    found = (it for it, when in times if (when.end >= group.last_seen if since is None else when.read_through > since))
    changes = list(dict.fromkeys(found))
    return ["new"] if "new" in changes else changes


def _since_verdict(group: GroupSummary) -> list[RowChange]:
    if not (ruling := group.ruling):
        return []
    facts: dict[RowChange, object] = {
        "outdated": ruling.is_outdated,
        "returned": group.returned_at > ruling.end > 0,
        "grown": ruling.unseen,
        "new_link": ruling.has_new_link,
        "new_script": ruling.has_new_script,
        "parted": ruling.needs_review,
        "capped": ruling.is_capped,
    }
    lasting = dict(ruling.lasting)
    return [change for change, is_so in facts.items() if is_so or change in lasting]
