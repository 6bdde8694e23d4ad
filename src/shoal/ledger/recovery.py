"""Tells the ledger that `shoal recover` made from the one that it replaced. See journal/recovery.md.

The two have the same addresses and certificates, and the old one may come back with a quorum of its own. So each
recovery has a number, which its ledger holds and every node and member keeps on its disk. Nobody uses a ledger with a
lower number than their own, and whoever meets a higher one first gives up all that they knew.
"""

from pathlib import Path
from typing import Literal

import msgspec

from shoal.ledger.interface import LedgerWentBack
from shoal.runtime.syncing import write_whole

RECOVERY = "recovery"
RECOVERY_FILE = "recovery.json"
SET_ASIDE = "set-aside"  # in a node's or a member's folder, with a folder for each recovery


class Recovery(msgspec.Struct, frozen=True, kw_only=True):
    """A cluster's last recovery. One that has had none has the defaults."""

    number: int = 0
    """Its time in epoch seconds, or more if the one before had a higher number."""
    replaces: tuple[int, ...] = ()
    """etcd's ids of all the earlier ledgers."""
    survivors: tuple[str, ...] = ()
    """The nodes that go on. Any other sets its data aside."""
    slots: tuple[int, int] = (0, 0)
    """From the first slot that may lack a seal, to the one after the last that the old cluster may have opened."""
    skipped: tuple[int, ...] = ()
    """Those among them that it cannot have opened, which lie before one that may have been collecting backlog."""
    erasure_step: int = 0
    key_generation: int = 0
    """The oldest that the ledger's values need."""
    sequence: int = 0
    """That of the last decision which the ledger is known to have."""
    last_serials: dict[str, int] = {}
    """For each kind of object that is not a window's, the last serial that the ledger has used."""
    format: Literal[1] = 1

    @classmethod
    def of(cls, value: bytes | None) -> "Recovery":
        return msgspec.json.decode(value, type=cls) if value else cls()

    @classmethod
    def kept_in(cls, folder: Path) -> "Recovery":
        try:
            return cls.of((folder / RECOVERY_FILE).read_bytes())
        except (FileNotFoundError, msgspec.DecodeError):  # the folder then meets the recovery again
            return cls()

    def is_too_late(self, slot: int) -> bool:
        """Whether a record in this slot shows that the old cluster ran on for longer than was allowed for."""
        return slot >= self.slots[1] or slot in self.skipped

    def keep_in(self, folder: Path) -> None:
        write_whole(folder / RECOVERY_FILE, msgspec.json.encode(self))


class LedgerRecovered(LedgerWentBack):
    """The ledger has been replaced by one that may lack its last writes."""

    def __init__(self, recovery: Recovery) -> None:
        super().__init__("the ledger has been recovered")
        self.recovery = recovery
