"""The queue and the outcome of a ruling on many groups, as clients read them."""

from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from shoal.casework.verdicts.answers import GroupReached
from shoal.refresh.result import Making


class Related(msgspec.Struct, gc=False):
    """An earlier group and its standing `verdict`, with the `links` and `sites` that it shares, or the `script`."""

    id: str
    verdict: str | None
    first_seen: int
    last_seen: int
    version: int | None
    links: list[str]
    sites: list[str]
    script: bool


Tally = Literal["none", "coordinated", "watch", "benign", "hidden"]
QueueStanding = Literal["open", Tally]
QueueOrder = Literal["last_seen", "first_seen", "size", "score", "probability"]
RowChange = Literal["new", "returned", "grown", "new_link", "new_script", "outdated", "parted", "escaped", "capped"]


class SampleLine(msgspec.Struct, frozen=True):
    """One member's message that shows what the group says. A long `text` is cut short."""

    user: str
    ts: float
    room: str
    text: str


class QueueRow(msgspec.Struct, kw_only=True, gc=False):
    """A group as its last range shows it, less the allowlist. `first_seen` and `last_seen` are the ends of ranges.

    `version` is null if no retained one has that range, and then its kept case has the group. `rooms` are its busiest.

    `changes` are those since the time that was asked for, or else those of its last range. `since_verdict` are those
    of any range since it was ruled on, and `unseen` members were not shown then. A benign verdict that its last range
    outdates counts as none. `rule` is the benign rule that hides it. A pool has the ids of its `parts`.
    `added_links` are those that several members have added to what a rule vouches for, in any range, newest first.
    The long result `long_version` has members, links or words under this id which the row's periods lack.
    With its `members`, a row lists those as `long_members`. A verdict on the row does not cover them.
    `probability` is the judge's that the group is a campaign, or null if it gave none.
    It has a `sample` if those were asked for, the caller may read the group's messages, and they can be read.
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
    added_links: list[str] | UnsetType = UNSET
    long_version: int | UnsetType = UNSET
    members: list[str] | UnsetType = UNSET
    long_members: list[str] | UnsetType = UNSET
    probability: float | None = None
    sample: SampleLine | UnsetType = UNSET
    made: Making | UnsetType = UNSET


class DayCount(msgspec.Struct):
    """The groups that were first seen on one day in UTC, by their verdict now."""

    day: str
    none: int = 0
    coordinated: int = 0
    watch: int = 0
    benign: int = 0
    hidden: int = 0


class DayReport(DayCount):
    """Those groups have so many distinct `accounts`. A wait is from such a group's alert to its first verdict.

    The day's own `decisions` were about so many distinct people, of whom some were `banned` and some `released`.
    """

    accounts: int = 0
    median_wait_s: int | None = None
    longest_wait_s: int | None = None
    decisions: int = 0
    decided: int = 0
    banned: int = 0
    released: int = 0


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


class VerdictReach(msgspec.Struct):
    """Whom one verdict on these groups would cover. Somebody who is in several counts once among the `people`."""

    groups: list[GroupReached]
    people: int

    @classmethod
    def of(cls, groups: list[GroupReached]) -> "VerdictReach":
        return cls(groups, len({name for group in groups for name in group.members}))


class BulkOutcome(msgspec.Struct):
    """The groups that were `ruled` on, and why each of the others was `refused`."""

    ruled: list[str]
    refused: dict[str, str]
