"""The two kinds of step, and what each is given to work on."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from shoal.casework.service import Casework
from shoal.erasure.service import Eraser
from shoal.ledger.interface import Ledger
from shoal.refresh.service import Refresher
from shoal.windows.calendar import Calendar
from shoal.windows.keeper import Keeper


class Starting(NamedTuple):
    """A node that has read the calendar. It cannot reach its peers yet, so its `ledger` does not decrypt."""

    calendar: Calendar
    ledger: Ledger
    folder: Path


class Cluster(NamedTuple):
    """The parts of a node that serves."""

    keeper: Keeper
    refresher: Refresher
    casework: Casework
    eraser: Eraser


class AtStart(NamedTuple):
    """Every node runs it at every start, before it serves, and also while the upgrade can still go back."""

    run: Callable[[Starting], Awaitable[object]]


class OnCluster(NamedTuple):
    """One node runs it once the level has been raised, while all serve. It must be harmless to run twice, even at once.

    The calendar lists its `name` until it has returned.
    """

    name: str
    run: Callable[[Cluster], Awaitable[object]]
