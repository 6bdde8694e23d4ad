"""A search, a conversation and an account, as clients read them."""

from typing import Literal

import msgspec

from shoal.casework.verdicts.answers import PersonStanding
from shoal.refresh.result import CoveredWindow, WindowRun
from shoal.windows.outage import Outage


class FoundMessage(msgspec.Struct, omit_defaults=True):
    """As `GET /v1/messages` gives it. `user` is the person, under whatever name they spoke.

    A conversation also has that `name`, if it is another. `tags`, `created` and `via` are the facts of all its copies.
    """

    user: str
    id: str
    ts: float
    room: str
    text: str
    nick: str = ""
    name: str = ""
    tags: tuple[str, ...] = ()
    created: int | None = None
    via: str | None = None


class SearchedRuns(msgspec.Struct):
    """`holders` have the windows of the `runs`."""

    runs: list[WindowRun]
    holders: list[str]


class SearchCoverage(msgspec.Struct):
    """The short form of a result's coverage, without relays. `windows` has only those that are missing.

    Late records were taken from the windows up to `read_through`, and from the open ones. Refreshes had measured the
    clocks up to `measured_to`, and the `snapshot` that was read has the rest. `clocks_capped` is as in a result. It is
    also set if a refresh held up the newest findings, so that the search went by the stored ones. With
    `aliases_unread`, people have the names that they spoke under. `copies_capped` is always false.
    """

    short: SearchedRuns
    windows: list[CoveredWindow]
    outages: list[Outage]
    copies_from: int
    read_through: int
    measured_to: int
    aliases_unread: bool
    clocks_capped: bool
    copies_capped: bool
    snapshot: str = ""


class SearchedRange(msgspec.Struct, kw_only=True):
    """`notes` say if a name or a room was read in another way than it was typed, or if there is no such thing."""

    start: float = msgspec.field(name="from")
    end: float = msgspec.field(name="to")
    coverage: SearchCoverage
    notes: list[str] = []


class MessageTimeline(msgspec.Struct):
    """How many messages there are in each bin of time, from the first that has any to the last."""

    start: int
    bin_s: int
    counts: list[int]


class SearchResult(SearchedRange, kw_only=True):
    """The exact `total` of matches, the `first` of them, and a page of `messages`, newest first.

    Pass `next` as `before` for older ones; it is null on the last page. `people` and `rooms` have the busiest first.
    If `busiest_capped`, there were too many to add up in full, so those counts may be too low and some may be lacking.
    `users` are the people whom the `user` that was asked for was taken to mean. `other_holders` have had that name
    too, and each has so many matches, which are not counted here.
    """

    total: int
    messages: list[FoundMessage]
    next: str | None
    first: FoundMessage | None
    timeline: MessageTimeline
    people: dict[str, int]
    rooms: dict[str, int]
    busiest_capped: bool
    users: list[str]
    other_holders: dict[str, int] = {}


class Conversation(SearchedRange, kw_only=True):
    """A room's `messages` in order. `anchor` is the place among them of the one that was asked for, if it is there."""

    room: str
    messages: list[FoundMessage]
    anchor: int | None


class AccountGroup(msgspec.Struct):
    """A group as the newest `version` with this member has it, and the part of such versions' time in which they spoke.

    Its `verdict` is given only if it covers this member. `ruled` says whether it does, as an export does.
    """

    id: str
    version: int
    size: int
    keywords: list[str]
    first_seen: int
    last_seen: int
    verdict: str | None
    ruled: str


class Account(SearchedRange, kw_only=True):
    """What is retained of the person whom results call `name`. `others` have also gone by the name that was asked for.

    `messages` is their number, and `recent` the newest of them. `pace` is how many that is an hour, between the first
    and the last but over at least a minute. `rooms` has the number in each. `names` are those that aliases give them,
    and `nicks` those that they showed. The `unreadable` versions could not be searched for `groups` just now.
    `standing` says which verdicts cover them, if a decision has named them. `made_groups` has the ids of those that
    analysts have made with them, or is null if those cannot be read just now.
    """

    name: str
    others: list[str]
    first_seen: float | None
    last_seen: float | None
    messages: int
    pace: float
    timeline: MessageTimeline
    rooms: dict[str, int]
    names: list[str]
    nicks: list[str]
    groups: list[AccountGroup]
    unreadable: list[int]
    recent: list[FoundMessage]
    standing: list[PersonStanding] = []
    made_groups: list[str] | None = []


class Lead(msgspec.Struct):
    """A search for `q` or `tag` finds so many `others` who posted the same, or more if that `is_capped`.

    `people` are the busiest few of them.
    """

    kind: Literal["link", "text", "tag"]
    q: str
    tag: str | None
    others: int
    is_capped: bool
    people: list[str]


class Leads(SearchedRange, kw_only=True):
    """What others have posted too, among the commonest links, tags and texts of one person's newest messages."""

    name: str
    leads: list[Lead]
