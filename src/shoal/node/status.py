"""The cluster's status, as clients read it."""

from typing import Literal

import msgspec

from shoal.node.listeners import Hearing
from shoal.windows.outage import Outage
from shoal.windows.settings import Settings

Cause = Literal[
    "ledger_unavailable",
    "nodes_down",
    "disks_full",
    "ledger_full",
    "ledger_members_down",
    "lanes_stuck",
    "saving_behind",
    "clocks_wrong",
    "windows_not_closing",
    "relays_silent",
    "relays_untimely",
    "lines_rejected",
    "listeners_deaf",
    "duties_failing",
    "refresh_failing",
    "refresh_overdue",
    "periods_failed",
    "long_failing",
    "windows_missing",
    "copies_short",
    "webhooks_failing",
    "erasure_incomplete",
    "expiry_overdue",
]


class Trouble(msgspec.Struct, frozen=True):
    """One thing that is wrong. `text` is its clause in the summary."""

    cause: Cause
    text: str


class NodeStatus(msgspec.Struct, kw_only=True):
    """Counts are since the node started, and `memory_bytes` is its peak. `rejections` counts lines by reason.

    Its `state` is unknown only to a node that has lost the ledger, and so asks no other.
    `level` is the newest format level that its release can write.
    `refresh_failure` says why the node's last try at leading failed, until a version has been published since.
    `failing_duties` names the node's background work that keeps failing, each with its last error.
    `catching_up` says what the node is still doing before its disk counts as a copy.
    `oldest_read_s` bounds how long ago it last checked each stored object. A disk may have rotted unseen since.
    `saving_s` is how long its acknowledgements have taken in the last seconds, by their median.
    `stuck_lanes` are those whose records it has had to refuse in the last seconds, for want of a crew that could save.
    `slow` says why the node is set aside: it keeps its copies, but has no seat or turn until it recovers.
    It `has_data_aside` from before a recovery until an operator deletes that. Neither expiry nor erasure reaches it.
    `untimely_relays` counts each relay's lines that were refused for their time, until five minutes pass with none.
    `rejected_senders` counts in the same way the other rejected lines of each sender that loses a tenth or more.
    """

    name: str
    url: str
    state: Literal["up", "down", "draining", "unknown"]
    release: str | None = None
    level: int | None = None
    refresh_failure: str | None = None
    disk_full: bool = False
    stuck_lanes: list[int] = []
    shedding: bool = False
    slow: str | None = None
    has_data_aside: bool = False
    copies_short: int = 0
    catching_up: str | None = None
    oldest_read_s: int | None = None
    backlog: int = 0
    saving_s: float = 0
    saved: int = 0
    late: int = 0
    rejected: int = 0
    rejections: dict[str, int] = {}
    untimely_relays: dict[str, int] = {}
    rejected_senders: dict[str, int] = {}
    listeners: dict[str, Hearing] = {}
    failing_webhooks: list[str] = []
    failing_duties: dict[str, str] = {}
    bytes_received: dict[str, int] = {}
    messages_received: dict[str, int] = {}
    cpu_s: float = 0
    memory_bytes: int = 0


class Slot(msgspec.Struct):
    """A slot after the latest result. Once it has closed, `unsealed` lists the lanes that are not yet sealed."""

    start: int
    open: bool
    unsealed: list[int]


class FailedRange(msgspec.Struct):
    """A retained range whose last analysis failed."""

    end: int = msgspec.field(name="to")
    reason: str


class LongStatus(msgspec.Struct):
    """The newest long result and the end of its range, and the end of the `next` range, if they are turned on.

    `failure` says why the last range that was tried could not be analysed.
    """

    version: int | None = None
    end: int | None = msgspec.field(name="to", default=None)
    next: int | None = None
    failure: str | None = None


class Behind(msgspec.Struct):
    """How far the cluster is behind. All are 0 while it has nothing to catch up on.

    `result_s` is how long ago the range of the next result ended. `passed_over` counts the earlier ranges that have
    waited over 30 s for a first version, and `reissues` the others that wait to be made. `saving_s` is how many whole
    seconds the slowest node takes to acknowledge records.
    """

    result_s: int = 0
    passed_over: int = 0
    reissues: int = 0
    saving_s: int = 0


class Status(msgspec.Struct, kw_only=True):
    """`missing_windows` counts those that the newest version of any retained range could not read.

    `ledger_members` says whether each etcd member answers. `silent_relays` says when each was last heard, for a day.
    `decisions` changes with every decision about people. The `undecided_people` were both banned and left out when the
    cluster was upgraded, and wait for an analyst. Both are null while the log of decisions cannot be read.
    With a `ledger_unavailable_since`, the node that answers has had no ledger since then, and says what it last knew.
    """

    healthy: bool
    summary: str
    troubles: list[Trouble]
    now: float
    closed_through: int
    latest_version: int | None
    next_refresh: int
    missing_windows: int
    behind: Behind = msgspec.field(default_factory=Behind)
    failed: list[FailedRange] = []
    outages: list[Outage] = []
    ledger_members: dict[str, bool] = {}
    ledger_unavailable_since: int | None = None
    silent_relays: dict[str, int] = {}
    long: LongStatus = msgspec.field(default_factory=LongStatus)
    decisions: int | None = None
    undecided_people: int | None = None
    slots: list[Slot]
    settings: Settings
    nodes: list[NodeStatus]


class Timetable(msgspec.Struct):
    """The part of `Status` that places a time in a slot, for clients that need no more."""

    now: float
    settings: Settings
