"""The answer to a request that carries records, as nodes give it and clients read it."""

import msgspec

BACKLOG_HEADER = "Shoal-Backlog"  # with "1", a request's old records may be collected in a later window


class RejectedLine(msgspec.Struct, frozen=True, gc=False):
    line: int
    reason: str


class Receipt(msgspec.Struct, omit_defaults=True):
    """Lines are numbered from 1. `late` counts the saved records that went to a later window than their own.

    `untimely` counts the rejected lines that were sound, but too old or too far ahead, and `over_quota` those whose
    user had saved all that one name may in a window. `without_facts` counts the saved messages that lost their facts,
    because an upgrade is unfinished. Each is absent when 0.
    """

    saved: int
    late: int
    rejected: list[RejectedLine]
    untimely: int = 0
    over_quota: int = 0
    without_facts: int = 0


LONGEST_LINE_BYTES = 1 << 20
