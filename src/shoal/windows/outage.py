"""A stretch of time in which the cluster was down."""

import msgspec


class Outage(msgspec.Struct, frozen=True):
    """A stretch of time in which the whole cluster, or its ledger, was down."""

    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
