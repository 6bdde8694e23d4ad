"""What a ready node is made of, as its HTTP handlers see it."""

from dataclasses import dataclass, field
from pathlib import Path

from aiohttp import web

from shoal.access.service import Access
from shoal.casework.events.sending import Sender
from shoal.casework.service import Casework
from shoal.erasure.service import Eraser
from shoal.ledger.guard import Guard
from shoal.node.comparisons import Comparisons
from shoal.node.gauges import Gauges
from shoal.node.lacked import Lacked
from shoal.node.listeners import Listeners
from shoal.node.relays import RelayWatch
from shoal.node.rpc.dispatcher import Dispatcher
from shoal.node.self_check import SelfCheck
from shoal.node.turns import Turns
from shoal.refresh.service import Refresher
from shoal.runtime.network import RetryLater
from shoal.search.making import GroupMaker
from shoal.search.service import MessageSearch
from shoal.windows.keeper import Keeper


@dataclass(frozen=True)
class Parts:
    keeper: Keeper
    refresher: Refresher
    dispatcher: Dispatcher
    gauges: Gauges
    casework: Casework
    access: Access
    webhooks: Sender
    self_check: SelfCheck
    relays: RelayWatch
    eraser: Eraser
    search: MessageSearch
    maker: GroupMaker
    folder: Path
    parsing: Turns = field(default_factory=Turns)
    listeners: Listeners = field(default_factory=Listeners)
    comparisons: Comparisons = field(default_factory=Comparisons)
    lacked: Lacked = field(default_factory=Lacked)


@dataclass
class Readiness:
    """A node listens from its start, but has no parts until it has read the ledger.

    It has them `for_peers` a moment sooner, when it answers only their calls about the ledger's key.
    """

    parts: Parts | None = None
    for_peers: Parts | None = None
    waiting_for: str = "the ledger"
    guard: Guard = field(default_factory=Guard)
    cluster: str = ""  # the identity in its certificate


READINESS = web.AppKey("readiness", Readiness)


def parts_of(request: web.Request) -> Parts:
    readiness = request.app[READINESS]
    if readiness.parts is None:
        raise RetryLater(f"this node is waiting for {readiness.waiting_for}")
    return readiness.parts
