"""A case file: all that is known of one group, for somebody who has no access to the cluster."""

from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, replace

from shoal.casework.basis import Basis
from shoal.casework.decisions import Allowance, Verdicts
from shoal.casework.evidence_answer import MOST_SAMPLES, Evidence, Said, Sample, marks_in
from shoal.casework.filters import Filter
from shoal.casework.report import Report, with_verdicts
from shoal.refresh.result import Making


class Origin(msgspec.Struct):
    """Where the group was found: a version, or a query with its `rooms`, and the filter of the list that showed it."""

    version: int | None
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    rooms: tuple[str, ...]
    allow_missing: bool
    filter: Filter


class CaseFile(msgspec.Struct, kw_only=True):
    """`report` has the group and the coverage, and `allowlisted` says why any members are left out.

    `messages` has the members' every counted message, oldest first. It and `evidence` are null if those had expired.
    Of very many or very long ones, it has only some that show who used which keywords in each bin.
    The rest are counted in `messages_omitted`.
    A case that `is_kept` was stored at `made_at`, when the group was given a verdict; only its verdicts are current.

    It names no user outside the group, so those who have left it are only counted, in `members_left`.
    """

    format: Literal[1] = 1
    group: str
    made_at: int
    origin: Origin
    verdicts: Verdicts
    allowlisted: list[Allowance]
    report: Report
    evidence: Evidence | None
    messages: list[Said] | None
    members_left: int = 0
    is_kept: bool = False
    messages_omitted: int = 0

    def __post_init__(self) -> None:
        self.messages_omitted = max(self.evidence.messages - len(self.messages or ()), 0) if self.evidence else 0

    def as_kept(self, verdicts: Verdicts) -> "CaseFile":
        return replace(self, verdicts=verdicts, report=with_verdicts(self.report, [verdicts]), is_kept=True)

    def adds_to(self, earlier: "CaseFile") -> bool:
        """Whether it has members, messages or windows that the other lacks. Without messages, it outdoes none with."""
        if self.messages is None and earlier.messages is not None:
            return False
        ours, theirs = ({(each.user, each.id, each.ts) for each in case.messages or ()} for case in (self, earlier))
        return not (
            ours <= theirs
            and set(self.report.groups[0].members) <= set(earlier.report.groups[0].members)
            and set(self.report.coverage.unread) >= set(earlier.report.coverage.unread)
        )

    def evidence_of(self, member: str | None) -> Evidence | None:
        """With samples of one member's messages, if one is named. Only the group's own samples have their relays."""
        if not (member and self.evidence and self.messages):
            return self.evidence
        (group,) = self.report.groups
        theirs = (each for each in self.messages if each.user == member)
        samples = [Sample(**asdict(each), relays=[], marks=marks_in(each.text, group)) for each in theirs]
        telling = sorted(samples, key=lambda each: not each.marks)[:MOST_SAMPLES]
        return replace(self.evidence, samples=sorted(telling, key=lambda each: each.ts))


class KeptCase(msgspec.Struct, frozen=True):
    """A case file that the cluster keeps. `messages` is null if they had expired before the verdict.

    A group that an analyst has `made` is a case without messages until it has a verdict.
    """

    group: str
    version: int | None
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    rooms: tuple[str, ...]
    kept_at: int
    size: int
    messages: int | None
    keywords: tuple[str, ...]
    made: Making | UnsetType = UNSET

    @classmethod
    def of(cls, case: CaseFile) -> "KeptCase":
        (group,), messages = case.report.groups, None if case.messages is None else len(case.messages)
        basis = Basis.of(case.report, group)
        place = basis.version, basis.start, basis.end, basis.rooms
        return cls(case.group, *place, case.made_at, len(group.members), messages, basis.keywords, case.report.made)

    def is_of(self, basis: Basis) -> bool:
        return self.version == basis.version and self.is_of_range(basis)

    def is_of_range(self, basis: Basis) -> bool:
        return (self.start, self.end, set(self.rooms)) == (basis.start, basis.end, set(basis.rooms))
