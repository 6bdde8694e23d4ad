"""A result, as clients read it."""

from collections import defaultdict
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from shoal.detector.findings import Capped, Group, Rejected, Surge
from shoal.detector.skipped import Skipped
from shoal.identity.doubts import Doubts
from shoal.identity.names import as_shown, founding_name, held_until, likely_ids, name_key
from shoal.identity.wrong_clock import Clocks, from_errors
from shoal.refresh.delivery import RelayDelivery
from shoal.windows.outage import Outage
from shoal.windows.settings import Settings, Window


class CoveredWindow(msgspec.Struct, frozen=True, gc=False):
    """`records` counts what the window stores: its aliases, and each text of each message with all its relays.

    So a message that was also reported in another slot, late or with another text, is in `records` more than once.
    A missing window has no digest.

    A window is `down` if it is empty because the cluster was. Of an `open` one, only the late records are counted.
    """

    lane: int
    start: int
    state: Literal["sealed", "missing", "down", "open"]
    owner: str | None
    holders: list[str]
    records: int
    digest: str | None


class CoveredRelays(msgspec.Struct, frozen=True):
    start: int
    heard: list[str]
    silent: list[str]


class AliasGap(msgspec.Struct, frozen=True, order=True):
    """A window before the range that could not be read, and may hold an alias or an earlier copy of a message."""

    lane: int
    start: int


class WindowRun(msgspec.Struct):
    """The windows of lanes 0 to `lanes` - 1 in each slot of this time, less those that are listed as missing.

    So many are `sealed` and so many `down`. `digest` is the exclusive or of theirs. A long result leaves out the
    digests of the windows that have no records.
    """

    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    lanes: int
    sealed: int
    down: int
    records: int
    digest: str


class ShortCoverage(msgspec.Struct):
    """`holders` have the windows of the `runs`. `relays` has each relay, with the times in which it was silent."""

    runs: list[WindowRun]
    holders: list[str]
    relays: dict[str, list[tuple[int, int]]]


class Coverage(msgspec.Struct):
    """Earlier copies were looked for back to `copies_from`, and `counted_earlier` messages left out for having one.

    `relays_capped` says that more relays were heard than can be listed. `wrong_clocks` has each relay whose times most
    others disagreed with, and the seconds by which it was ahead. `unmeasured` relays shared no message with another.
    `copies_elsewhere` are the stretches of time beyond the horizon that were read because they hold copies.

    `clock_findings` is the table of wrong clocks, which a recount goes by. `clocks_capped` says that more wrong clocks
    or far copies were found than can be kept. `taken_over` messages count here, though what may be a copy lies before
    the range. `doubts` counts the input that has two readings. `twinned` has a hash of each copy in the range whose
    message counts over a horizon before it. Clients get it only with `clocks_capped`. A message that only slow clocks
    have reported is left out if it was said after the range and before `awaits_until`.

    `outages` are the stretches of the range in which the cluster was down. `open_windows` lie after `read_through`, and
    are those from which a query took late records, or could not.

    `delivery` says of each relay whether the result has all its records, going by its sender's watermarks.
    So many lines of the range's slots were rejected as `over_quota`, with any that named no relay.

    In the `short` form, `windows` has only those that are missing or lie after the runs, and `relays` is empty.
    """

    windows: list[CoveredWindow]
    relays: list[CoveredRelays]
    alias_gaps: list[AliasGap] = []
    copies_from: int | None = None
    counted_earlier: int = 0
    relays_capped: bool = False
    wrong_clocks: dict[str, list[int]] = {}
    outages: list[Outage] = []
    open_windows: list[CoveredWindow] = []
    copies_elsewhere: tuple[tuple[int, int], ...] = ()
    clock_findings: Clocks = ()
    clocks_capped: bool = False
    taken_over: int = 0
    delivery: list[RelayDelivery] = []
    doubts: Doubts = Doubts()
    unmeasured: list[str] = []
    twinned: bytes | UnsetType = UNSET
    short: ShortCoverage | UnsetType = UNSET
    awaits_until: int | UnsetType = UNSET
    over_quota: int = 0

    @property
    def clocks(self) -> Clocks:
        return self.clock_findings or from_errors(self.wrong_clocks)

    @property
    def given_twinned(self) -> bytes:
        """What a recount must take on trust, since the twins may have expired before this result was made."""
        return self.twinned if self.twinned and self.clocks_capped else b""

    def for_clients(self) -> "Coverage":
        """Without the far copies' hashes, which may be millions, unless a recount needs them."""
        return msgspec.structs.replace(self, twinned=self.given_twinned or UNSET)

    def relays_that_are(self, state: str) -> list[RelayDelivery]:
        return [each for each in self.delivery if each.state == state]

    @property
    def sealed(self) -> int:
        in_runs = sum(run.sealed for run in self.short.runs) if self.short else 0
        return in_runs + sum(window.state == "sealed" for window in self.windows)

    @property
    def down(self) -> int:
        in_runs = sum(run.down for run in self.short.runs) if self.short else 0
        return in_runs + sum(window.state == "down" for window in self.windows)

    @property
    def window_count(self) -> int:
        return len(self.windows) + (sum(run.sealed + run.down for run in self.short.runs) if self.short else 0)

    @property
    def relay_names(self) -> set[str]:
        """Whether heard or silent."""
        named = {relay for slot in self.relays for relay in (*slot.heard, *slot.silent)}
        return named.union(self.short.relays if self.short else ())

    @property
    def silences(self) -> dict[str, list[int]]:
        """By relay, in order: the start of each slot in which it was silent, or in the short form of each run."""
        starts = defaultdict[str, list[int]](list)
        for slot in self.relays:
            for relay in slot.silent:
                starts[relay].append(slot.start)
        if self.short:
            starts |= {relay: [start for start, _ in spans] for relay, spans in self.short.relays.items() if spans}
        return dict(sorted(starts.items()))

    @property
    def missing(self) -> list[tuple[int, int]]:
        """The lane and start of each listed window that is missing."""
        return [
            (window.lane, window.start) for window in (*self.windows, *self.open_windows) if window.state == "missing"
        ]

    @property
    def unread(self) -> list[tuple[int, int]]:
        """The same for the alias gaps, and then the missing windows."""
        return [(gap.lane, gap.start) for gap in self.alias_gaps] + self.missing

    def unread_windows(self, settings: Settings) -> tuple[Window, ...]:
        return tuple(Window(lane, settings.slot(start)) for lane, start in self.unread)


class Cost(msgspec.Struct):
    """What making a result took: the lead's seconds in each phase, and bytes between nodes by kind.

    `hops` is the longest chain of payloads that waited for each other, or 0 in a result stored without it.
    """

    lead: str
    attempts: int
    seconds: dict[str, float]
    bytes: dict[str, int]
    busiest_node_bytes: int
    hops: int = 0


class Track(msgspec.Struct):
    """A group's past. `first_seen` is the end of its first range.

    `joined` and `left` compare it with version `compared_with`, its last appearance in an earlier range.
    The names in `left` are as that range had them, which ended at `left_at`.
    A group of a long result that pools others has their ids as `parts`, and so many members `outside_parts`.
    """

    status: Literal["new", "continuing", "returning"]
    first_seen: int
    compared_with: int | None
    joined: list[str]
    left: list[str]
    parts: list[str] | UnsetType = UNSET
    outside_parts: int | UnsetType = UNSET
    left_at: int | UnsetType = UNSET


class Erasures(msgspec.Struct):
    """What erasures have since taken out of a version: `records` from its windows, and members from these `groups`.

    Its counts, fit and scores are still those of the analysis as it ran, with those records. So many of its `messages`
    and `users` were theirs. These two are null if that could not be counted.
    """

    records: int = 0
    groups: list[str] = []
    messages: int | None = None
    users: int | None = None


class LongRun(msgspec.Struct, frozen=True):
    """How a long result was made. Of its horizon's `hours` with records, `counted_hours` had to be read.

    They store so many `records`. `copies_elsewhere` has those of each hour, by its start. It expires with the version
    `as_of`, which was the newest of a period then, and nobody is in it who had gone by the `erasure` of that number.
    If it is `shortened`, its range begins late because some node had no memory for more.
    """

    hours: int
    counted_hours: int
    records: int
    copies_elsewhere: dict[int, tuple[tuple[int, int], ...]]
    shortened: bool = False
    as_of: int = 0
    erasure: int = 0


class Making(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Who made a group, and from what. `by` is a token's name, and `signed` is for those who share one."""

    source: Literal["names", "search", "near_miss", "surge"]
    by: str
    at: int
    as_of: int
    """The chat's time at which it was made."""
    reason: str = ""
    signed: str = ""
    q: str = ""
    """A search's terms."""
    room: str | None = None
    """That of a search."""
    has_tag: bool = False
    """Whether a search was for a tag. The tag is not kept."""
    version: int | None = None
    """The one that had the near miss or the surge."""
    rooms: tuple[str, ...] = ()
    """The group's busiest."""


class Result(msgspec.Struct, kw_only=True):
    """`other_names` maps a group member to the other names that they spoke under, and `tracking` a published
    group's id to its past. `held_since` has the members whose name has been freed, and the last such time before it was
    theirs, or 0. A query's groups got their ids from the versions up to `ids_from`.

    The other names include the folded `nicks`, and `names_among_nicks` has those of them that were names as well.
    `sent_as` has the ids of a member's messages, capitals included, unless those are only the member's name.
    With `exact_ids`, no name or nick was folded.

    `signature` is a hash of the counted messages, the relays heard and the windows missed. Only a query
    inside some rooms has `rooms`: the messages in each that was asked for. Only a long query or a `long` result has
    `inputs`, which is a hash of all that it read.

    An `interim` version will not be reissued, and is kept for only an hour. Other ranges count its late records.

    `failure` says why the range could not be analysed. The rest is then its last version's; without one, every window
    is missing.
    """

    version: int | None
    release: str = "0.1.0"  # the one that made it; that one did not say
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    read_through: int
    interim: bool = False
    exact_ids: bool = False
    messages: int
    users: int
    rooms: dict[str, int] | UnsetType = UNSET
    fit: float
    groups: list[Group]
    rejected: list[Rejected] = []
    surges: list[Surge] = []
    """In the order in which to read them. The fields about members' names cover theirs too."""
    lone_rooms: int | UnsetType = UNSET
    """The limit for lone accounts that it went by, unless that was the usual one."""
    other_names: dict[str, list[str]] = {}
    nicks: dict[str, list[str]] = {}
    names_among_nicks: dict[str, list[str]] | UnsetType = UNSET
    sent_as: dict[str, list[str]] | UnsetType = UNSET
    held_since: dict[str, float] = {}
    tracking: dict[str, Track] = {}
    ids_from: int | UnsetType = UNSET
    coverage: Coverage
    capped: Capped = msgspec.field(default_factory=Capped)
    skipped: list[Skipped] = []
    """The parts of the search that a bound on its work left out."""
    signature: str = ""
    inputs: str | UnsetType = UNSET
    cost: Cost | None = None
    failure: str | None = None
    erased: Erasures | UnsetType = UNSET
    long: LongRun | UnsetType = UNSET
    made: Making | UnsetType = UNSET
    """Only for the result that holds a group which an analyst has made, and nothing else."""

    @property
    def members(self) -> set[str]:
        """Of its groups and its surges."""
        return set[str]().union(*(each.members for each in self.groups), *(each.members for each in self.surges))

    def name_key(self, id: str) -> str:
        return name_key(id, self.exact_ids)

    def as_shown(self, typed: str) -> str:
        return as_shown(typed, self.exact_ids)

    def ids_of(self, member: str) -> list[str]:
        """The `user` values under which the member's messages were sent, which are what a ban tool needs.

        A result without `sent_as` has only folded names, and does not say whether the first of them spoke as well.
        """
        if self.sent_as is not UNSET:
            return sorted(self.sent_as.get(member, [member]))
        return sorted(likely_ids(member, self.spoken_names(member)))

    @property
    def merges_holders(self) -> bool:
        """Whether it took everybody who began under a name for one person."""
        return self.version is not None and self.release == "0.1.0"

    @property
    def predates_kept_aliases(self) -> bool:
        """Whether its release left the aliases out of a backup without messages."""
        return self.release in ("0.1.0", "0.2.0", "0.3.0", "0.4.0")

    def spoken_names(self, member: str) -> list[str]:
        """The member's other names, without those that were only nicks.

        A result of release 0.5.0 does not say which were both. But a member who had left their first name before the
        range must have spoken under another.
        """
        others, first = self.other_names.get(member, []), founding_name(member)
        if len(others) == 1 and (held_until(member) or self.start) < self.start:
            return [name for name in others if name != first]
        both = (self.names_among_nicks or {}).get(member, ())
        only_nicks = set(map(self.name_key, self.nicks.get(member, ()))).difference(both)
        return [name for name in others if name != first and name not in only_nicks]

    @property
    def since(self) -> int:
        """How far back it looked for earlier copies. A result without `copies_from` looked for none."""
        return self.start if self.coverage.copies_from is None else self.coverage.copies_from


FIRST_LONG = 100_000_000_001
"""Long results are numbered from here, far above any period's version. So a number alone says which result it is."""


def is_long(version: int) -> bool:
    return version >= FIRST_LONG
