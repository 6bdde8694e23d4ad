"""What the queue answers, and how it chooses and orders its rows. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Annotated, Literal, NamedTuple

import msgspec
import xxhash
from msgspec import UNSET, UnsetType

from shoal.casework.filters import Text
from shoal.casework.queue.claims import Claimed
from shoal.casework.queue.related import Related, Relations
from shoal.casework.readings import refanged, room_readings
from shoal.casework.search import Term
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.groups.record import GroupSummary

DAY_S = 86_400

Tally = Literal["none", "coordinated", "watch", "benign", "hidden"]
QueueStanding = Literal["open", Tally]
QueueOrder = Literal["last_seen", "first_seen", "size", "score"]
RowChange = Literal["new", "returned", "grown", "new_link", "new_script", "outdated", "parted"]
Count = Annotated[int, msgspec.Meta(ge=0, lt=10**9)]


class QueueFilter(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """With `since`, only the groups that are new or have changed in a range that ends after that time.

    The `open` groups wait for an analyst: they have no verdict, or have changed since it in a way that matters. The
    `hidden` ones fit a benign rule. An `assignee` of `-` means nobody. A `keyword` may also be a site.
    """

    since: Annotated[float, msgspec.Meta(ge=0, lt=10**11)] | None = None
    verdict: QueueStanding | None = None
    assignee: Text | None = None
    keyword: Text | None = None
    room: Text | None = None
    rule: Text | None = None
    min_size: Count = 0
    group: tuple[Text, ...] = ()
    sort: QueueOrder = "last_seen"
    offset: Count = 0
    limit: Count | None = None
    full: bool = False


class QueueRow(msgspec.Struct, kw_only=True, gc=False):
    """A group as its last range shows it, less the allowlist. `first_seen` and `last_seen` are the ends of ranges.

    `version` is null if no retained one has that range, and then its kept case has the group. `rooms` are its busiest.

    `changes` are those since the time that was asked for, or else those of its last range. `since_verdict` are those
    of any range since it was ruled on, and `unseen` members were not shown then. A benign verdict that its last range
    outdates counts as none. `rule` is the benign rule that hides it. A pool has the ids of its `parts`.
    The long result `long_version` has members, links or words under this id which the row's periods lack.
    """

    id: str
    size: int
    first_seen: int
    last_seen: int
    version: int | None
    score: float
    pattern: str
    keywords: Sequence[str]
    rooms: Sequence[str]
    changes: list[RowChange]
    verdict: str | None
    ruled_by: str | None
    ruled_at: int | None
    since_verdict: list[RowChange]
    unseen: int
    assignee: str | None
    rule: str | None
    related: list[Related]
    parts: Sequence[str] = ()
    long_version: int | UnsetType = UNSET
    members: list[str] | UnsetType = UNSET


class DayCount(msgspec.Struct):
    """The groups that were first seen on one day in UTC, by their verdict now."""

    day: str
    none: int = 0
    coordinated: int = 0
    watch: int = 0
    benign: int = 0
    hidden: int = 0


class QueuePage(msgspec.Struct):
    """`total` groups pass the filter. The rest is of the whole queue, which leaves out the `allowlisted` groups.

    The versions in `unread` could not be read, so their groups may be lacking. A call that gives this
    `fingerprint` is refused unless the same groups pass, as they were and with the same verdicts.
    """

    groups: list[QueueRow]
    total: int
    open: int
    allowlisted: int
    days: list[DayCount]
    unread: list[int]
    fingerprint: str = ""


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
        passed.sort(key=lambda each: (-getattr(each, asked.sort), -each.score, each.id))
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
            terms = [Term("keyword", text) for text in {asked.keyword, refanged(asked.keyword)}]
            yield lambda each: any(
                it.is_among((*each.keywords, *each.links), (*each.sites, *_sites_among(each.keywords))) for it in terms
            )
        if asked.room:
            known = {room for each in self.groups.values() for room in each.rooms}
            meant = next(filter(known.__contains__, room_readings(asked.room)), None)
            yield lambda each: meant in each.rooms
        if asked.rule:
            yield lambda each: self.rules.get(each.id) == asked.rule
        if asked.min_size:
            yield lambda each: each.size >= asked.min_size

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
            long_version=group.long_version or UNSET,
        )


def _sites_among(keywords: Iterable[str]) -> frozenset[str]:
    """A summary's own are only the rare ones."""
    return keys_of(each for each in keywords if "." in each).sites


def _changes(group: GroupSummary, since: float | None) -> list[RowChange]:
    after = group.last_seen - 1 if since is None else since
    if group.first_seen > after:
        return ["new"]
    times: dict[RowChange, int] = {
        "returned": group.returned_at,
        "grown": group.grown_at,
        "new_link": group.linked_at,
        "new_script": group.reworded_at,
    }
    return [change for change, at in times.items() if at > after]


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
    }
    lasting = dict(ruling.lasting)
    return [change for change, is_so in facts.items() if is_so or change in lasting]
