"""A version's surges, as clients read them."""

import msgspec
from msgspec import UNSET, UnsetType

from shoal.casework.evidence_answer import Said
from shoal.detector.findings import Surge


class ShownSurge(Surge, kw_only=True):
    """A surge less the allowlist. A role that may search also gets `samples`, which are some members' first lines.

    Those are null if the messages have expired, or cannot be read just now.
    """

    samples: list[Said] | UnsetType | None = UNSET


class SurgeList(msgspec.Struct, kw_only=True):
    """The strongest is first."""

    version: int | None
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    surges: list[ShownSurge]
