"""What each kind of event tells a receiver."""

from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from shoal.casework.decisions import Finding
from shoal.casework.events.log import LoggedKind
from shoal.casework.events.webhook import EventKind
from shoal.casework.made.answers import MadeGroup
from shoal.casework.member_list import Cover
from shoal.casework.queue.answers import Related
from shoal.casework.watches.watch import TextWatch, WatchMatch
from shoal.detector.findings import Group


class GroupEvent(msgspec.Struct, kw_only=True):
    """A group needs attention. `group` is as a report of that version shows it. `cover` says whom any `verdict` is on.

    `related` has the earlier groups with the same rare link, site or script. It is null if they cannot be read.
    `added_links` are those that its members added to what a benign rule vouches for.
    If it has a verdict, `newcomers` are the members who were not shown with that, and are not yet covered.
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
    added_links: list[str] | msgspec.UnsetType = msgspec.UNSET
    newcomers: list[str] | UnsetType = UNSET


class RuledGroup(msgspec.Struct, kw_only=True):
    """The `members` whom a verdict covers, as they were shown, and the `other_names` that any have had.

    `ids` has for each member those under which their ruled messages were sent, capitals included.
    Unless it `is_known` whom the verdict covers, there are no members. `other_ids` are stop-gaps that the group had.
    """

    id: str
    other_ids: list[str]
    members: list[str]
    other_names: dict[str, list[str]]
    ids: dict[str, list[str]] = {}
    excepted: list[str]
    is_known: bool
    keywords: tuple[str, ...]


class Overruled(msgspec.Struct):
    """A verdict that stands no longer. Its `members` are null if they cannot be read."""

    verdict: Finding | None
    members: list[str] | None


class NewcomersNews(msgspec.Struct):
    """These `members` were taken in from a `version` or dropped by one, or an analyst has undone all additions."""

    change: Literal["taken", "dropped", "undone"]
    members: list[str]
    version: int | None


class VerdictEvent(msgspec.Struct, kw_only=True):
    """The `verdict` was given or withdrawn, `by` this token. Of a group's events, the highest `sequence` holds.

    The `banned` have joined the ban list by it and the `released` have left it, as have the ids beside them.
    After a restore, `bans.in_doubt` has no group, and says that the events above `in_doubt_after` may be void.
    It has `newcomers` if the same verdict stands, and has only gained or lost some of those.
    """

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
    banned: list[str] = []
    released: list[str] = []
    banned_ids: list[str] = []
    released_ids: list[str] = []
    in_doubt_after: int | UnsetType = UNSET
    newcomers: NewcomersNews | UnsetType = UNSET


class MatchEvent(WatchMatch, kw_only=True):
    """Some messages have what a `watch` is for."""

    event: LoggedKind = "watch.matched"
    id: str
    url: str
    watch: TextWatch


class MadeEvent(msgspec.Struct, kw_only=True):
    """An analyst has made a group. It has no verdict yet."""

    event: LoggedKind = "group.made"
    id: str
    url: str
    group: MadeGroup


class SurgeEvent(msgspec.Struct, kw_only=True):
    """A `version` has a surge that no earlier one had. It may be harmless, so the event names nobody."""

    event: EventKind = "surge.new"
    id: str
    url: str
    version: int
    surge: str
    kind: str
    start: float = msgspec.field(name="from")
    end: float = msgspec.field(name="to")
    size: int
    rooms: list[str]
    keywords: list[str]
    reasons: list[str]


Event = GroupEvent | VerdictEvent | MatchEvent | MadeEvent | SurgeEvent
