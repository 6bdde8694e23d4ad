"""A case file: all that is known of one group, for somebody who has no access to the cluster."""

from typing import Literal

import msgspec

from shoal.casework.decisions import Allowance, Verdicts
from shoal.casework.evidence import Evidence, Said
from shoal.casework.filters import Filter
from shoal.casework.report import Report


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

    `messages` has the members' every counted message, oldest first. It and `evidence` are null once those expire.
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
