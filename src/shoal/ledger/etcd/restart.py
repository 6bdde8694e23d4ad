"""When an etcd member may start, and on what disk. No I/O.

Raft assumes that a disk never forgets. A member that returns with an old or empty one can vote for a log that lacks an
acknowledged write, and so erase it. It cannot tell an old disk by looking, so it never trusts its own:

- If the others have a quorum, it has them commit an entry without it. Every acknowledged write is then on a quorum of
  the others, so whatever this disk forgot is harmless, and the member catches up like one that lags. Only if the disk
  is blank, or etcd fails on it, does the member give up its identity and join as a new one.
- A failure counts against a disk only if etcd runs on a blank one beside it. Otherwise the machine is at fault, and the
  member keeps its disk and its rank. It also waits if its log has committed entries that a quorum lacks.
- If they have none, it waits to hear from every member. Then the longest waiting log starts, one at a time, until
  just a quorum runs. That quorum holds the longest log of all, and an election needs every vote in it. With at most
  one bad disk, that log has every acknowledged write. The rest then join as above.
- While a revoked member is out, two are left, and each write needs both. If one of them then loses its disk, the other
  has every write and can never have a quorum. So it commits its whole log and goes on alone, and the rest join it.
  If it has had no quorum since it started, its own disk may be the old one, so every other member's must be lost.
- A member whose ledger a recovery has replaced counts as blank, and becomes so once it hears of that.
- A new cluster is made only when every member has seen that every disk is blank.
"""

from collections.abc import Mapping, Sequence
from enum import Enum
from typing import Literal

import msgspec

from shoal.ledger.etcd.wal import Position

FOUNDING_TERM = 1  # etcd logs the first member list in this term, before any election


class Waiting(msgspec.Struct, frozen=True):
    """What a member that has not started tells the others. `failures` counts the times etcd gave up on this disk."""

    position: Position | None
    failures: int = 0
    saw_all_blank: bool = False
    recovery: int = 0  # the number of the one that its ledger is from
    obstacle: str = ""  # what stopped its last start, if its disk did not

    @property
    def blank(self) -> bool:
        return self.position is None or self.position.term == FOUNDING_TERM


Report = Waiting | Literal["running", "silent"]


class Step(Enum):
    WAIT = "wait"
    FOUND = "found"
    RESUME = "resume"


def quorum(members: int) -> int:
    return members // 2 + 1


def all_blank(reports: Mapping[str, Report]) -> bool:
    return all(isinstance(report, Waiting) and report.blank for report in reports.values())


def has_every_write(voters: Sequence[str]) -> bool:
    """Whether each of these voters has, if it has started. One that has yet to start has no name, and took no write."""
    return sum(map(bool, voters)) <= 2


def is_lost(report: Report, own: Position, is_voter: bool) -> bool:
    """Whether another member's disk can add nothing to a log that reaches `own`, and cannot serve beside it.

    etcd may fail for any reason, so a voter's readable log is never given up. It always fails for a removed member.
    """
    if not isinstance(report, Waiting):
        return False
    if report.position is None or report.position.term <= FOUNDING_TERM:
        return True
    return not is_voter and report.failures > 0 and report.position <= own


def without_quorum(name: str, reports: Mapping[str, Report]) -> tuple[Step, str]:
    """What member `name` does when the others have no quorum, and why. `reports` holds its own too."""
    if silent := [other for other, report in reports.items() if report == "silent"]:
        return Step.WAIT, f"there is no quorum, and only with word from {', '.join(silent)} is the newest disk known"
    waiting = {other: report for other, report in reports.items() if isinstance(report, Waiting)}
    if all(report.saw_all_blank for report in waiting.values()):
        return Step.FOUND, "every member's disk is blank, so this is a new ledger"
    if all_blank(reports):
        return Step.WAIT, "the other members have yet to see that every disk is blank"
    if len(reports) - len(waiting) >= quorum(len(reports)):
        return Step.WAIT, "enough members run to form a quorum, and this one will then join them"
    ranks = [(-it.failures, it.position, not it.obstacle, other) for other, it in waiting.items() if it.position]
    if not ranks:
        return Step.WAIT, "too few members have a disk to form a quorum"
    if (first := max(ranks)[-1]) != name:
        trouble = f", but {waiting[first].obstacle}" if waiting[first].obstacle else ""
        return Step.WAIT, f"{first} starts first: no waiting member has a newer disk{trouble}"
    return Step.RESUME, "there is no quorum, and no waiting member has a newer disk"
