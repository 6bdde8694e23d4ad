"""What each kind of event tells a receiver."""

from typing import Literal, get_args

import msgspec

from shoal.casework.decisions import Finding
from shoal.casework.events.log import LoggedKind
from shoal.casework.member_list import Cover
from shoal.casework.queue.related import Related
from shoal.casework.watches.watch import TextWatch, WatchMatch
from shoal.detector.findings import Group

AlertKind = Literal["group.new", "group.changed", "group.returned", "group.grown", "campaign.new"]
EventKind = Literal[AlertKind, LoggedKind]
EVERY_KIND: tuple[EventKind, ...] = get_args(EventKind)
USUAL_KINDS: tuple[EventKind, ...] = ("group.new", "group.changed", "group.returned")


class GroupEvent(msgspec.Struct, kw_only=True):
    """A group needs attention. `group` is as a report of that version shows it. `cover` says whom any `verdict` is on.

    `related` has the earlier groups with the same rare link, site or script. It is null if they cannot be read.
    In every event, `id` is the same when a call is repeated, and `url` is its page in the console.
    """

    event: EventKind
    id: str
    url: str
    version: int
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    group: Group
    verdict: Finding | None
    cover: Cover
    related: list[Related] | None


class RuledGroup(msgspec.Struct, kw_only=True):
    """The `members` whom a verdict covers, as they were shown, and the `other_names` that any have had.

    Unless it `is_known` whom the verdict covers, there are no members. `other_ids` are stop-gaps that the group had.
    """

    id: str
    other_ids: list[str]
    members: list[str]
    other_names: dict[str, list[str]]
    excepted: list[str]
    is_known: bool
    keywords: tuple[str, ...]


class Overruled(msgspec.Struct):
    """A verdict that stands no longer. Its `members` are null if they cannot be read."""

    verdict: Finding | None
    members: list[str] | None


class VerdictEvent(msgspec.Struct, kw_only=True):
    """The `verdict` was given or withdrawn, `by` this token. Of a group's events, the highest `sequence` holds."""

    event: LoggedKind
    id: str
    url: str
    sequence: int
    group: RuledGroup
    verdict: Finding | None
    reason: str
    by: str
    at: int
    overruled: Overruled | None


class MatchEvent(WatchMatch, kw_only=True):
    """Some messages have what a `watch` is for."""

    event: LoggedKind = "watch.matched"
    id: str
    url: str
    watch: TextWatch


Event = GroupEvent | VerdictEvent | MatchEvent
