"""The answer to a request that carries records, as nodes give it and clients read it."""

import msgspec


class RejectedLine(msgspec.Struct, frozen=True, gc=False):
    line: int
    reason: str


class Receipt(msgspec.Struct, omit_defaults=True):
    """Lines are numbered from 1. `late` counts the saved records that went to a later window than their own.

    `untimely` counts the rejected lines that were sound, but too old or too far ahead, and `over_quota` those whose
    user had saved all that one name may in a window. Each is absent when 0.
    """

    saved: int
    late: int
    rejected: list[RejectedLine]
    untimely: int = 0
    over_quota: int = 0
