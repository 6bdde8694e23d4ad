"""How much one name, and one lane, may save for one slot. A record counts once, in the slot of its own time.

| The slot of the lane | A name is refused | As |
|---|---|---|
| is under half full | once it has saved `name_bytes` | name |
| is over half full | if it would pass `FAIR_BYTES` | crowded |
| is full | at once | lane |

So loud senders, under however many names, take only half of a lane, and ordinary users keep the rest.

Aliases stay in memory for their whole life, so a window may also take only half of the room that its lane's earlier
windows have left for them.
"""

import numpy as np
from numpy.typing import NDArray

from shoal.windows.rows import ALIAS_TAG, MESSAGE_TAG, joined, rows_of, tags_of
from shoal.windows.save.batching import Limit
from shoal.windows.seal.contents import DECODED_ALIAS_BYTES
from shoal.windows.settings import Settings

BYTES_A_HORIZON = 256 << 20  # a node keeps three horizons in memory, and the smallest node has 2 GiB
LEAST_BYTES = 4 << 20  # however short the window: several times a request of `shoal send`
FAIR_BYTES = 32 << 10  # about 50 ordinary messages
ROW_BYTES = 512  # what the analysis needs for a record, beyond the record itself
TIMES_HELD = 4  # a record's bytes are in memory for three horizons, and once more in the analysis
SLOT_SHARE = 1 / 6  # of a node's memory, since a horizon usually has six slots
ALIAS_SHARE = 1 / 8  # of a node's memory
LEAST_ALIAS_BYTES = 256 << 10  # a window takes about 800 aliases, however little room is left
MOST_COST_A_BYTE = TIMES_HELD + ROW_BYTES // 15 + 1  # no record that is charged is shorter

_SLOT_MIXER = np.uint64(0x9E3779B97F4A7C15)


def name_bytes(settings: Settings) -> int:
    return max(BYTES_A_HORIZON * settings.window_s // settings.horizon_s, LEAST_BYTES)


def reason_for(limit: Limit, settings: Settings) -> str:
    span = f"for {settings.window_s} s of chat"
    if limit == "name":
        return (
            f"this user has reached the limit of {name_bytes(settings) / 2**20:.0f} MiB that one name may save {span}"
        )
    if limit == "crowded":
        return f"this user's lane is over half full, so one name may save only {FAIR_BYTES >> 10} KiB {span}"
    if limit == "aliases":
        return "this user's lane has taken all the aliases that it can in this window; send this one in a later window"
    return f"this user's lane has saved all that its nodes have memory {span}; add nodes or memory"


def accounts_of(
    name_hashes: NDArray[np.uint64], is_alias: NDArray[np.bool_], slots: NDArray[np.int64]
) -> NDArray[np.uint64]:
    """A name's aliases are counted apart from its messages, so that a loud name can still be freed."""
    return name_hashes + is_alias + slots.view(np.uint64) * _SLOT_MIXER


class Bill:
    """What a blob of one slot's records would cost each account. Heard relays and stamps are bounded elsewhere."""

    def __init__(self, blob: bytes, slot: int) -> None:
        self._blob, self._rows = blob, rows_of(blob)
        tags = tags_of(blob, self._rows)
        self._charged = np.flatnonzero((tags == MESSAGE_TAG) | (tags == ALIAS_TAG))
        sizes, names = self._rows["size"][self._charged], self._rows["name_hash"][self._charged]
        is_alias = tags[self._charged] == ALIAS_TAG
        accounts = accounts_of(names, is_alias, np.array([slot], np.int64))
        self.accounts, self._places = np.unique(accounts, return_inverse=True)
        self.bytes = np.bincount(self._places, sizes + ROW_BYTES).astype(np.int64)
        self.lane_bytes = TIMES_HELD * int(sizes.sum()) + ROW_BYTES * len(sizes)
        self.of_aliases = self._places[is_alias]  # places among the accounts
        self.alias_bytes = int(sizes[is_alias].sum()) + DECODED_ALIAS_BYTES * len(self.of_aliases)

    def without(self, is_refused: NDArray[np.bool_]) -> bytes:
        """The blob, less the records of some accounts."""
        if not is_refused.any():
            return self._blob
        return joined(self._blob, np.delete(self._rows, self._charged[is_refused[self._places]]))


class Quota:
    """One lane's, for one slot. The batch in which a name or the lane passes its limit is its last."""

    def __init__(self, most_of_name: int, most_of_lane: int) -> None:
        self._most_of_name, self._most_of_lane, self._lane_bytes = most_of_name, most_of_lane, 0
        self._loudest_bytes = 0
        self._accounts = np.array([2**64 - 1], np.uint64)  # ascending, and ending in one that every search can find
        self._spent = np.zeros(1, np.int64)

    @property
    def nbytes(self) -> int:
        return self._accounts.nbytes + self._spent.nbytes

    def surely_takes(self, size: int) -> bool:
        """Whether no records of so many bytes could be refused, whoever's they are."""
        most = size * MOST_COST_A_BYTE
        return self._loudest_bytes + most < self._most_of_name and 2 * (self._lane_bytes + most) <= self._most_of_lane

    def refusals(self, bill: Bill) -> tuple[NDArray[np.bool_], Limit]:
        """Which of the bill's accounts are refused, and why."""
        if self._lane_bytes >= self._most_of_lane:
            return np.ones(len(bill.accounts), np.bool_), "lane"
        places = self._accounts.searchsorted(bill.accounts)
        spent = np.where(self._accounts[places] == bill.accounts, self._spent[places], 0)
        if 2 * (self._lane_bytes + bill.lane_bytes) > self._most_of_lane:
            return spent + bill.bytes > FAIR_BYTES, "crowded"
        return spent >= self._most_of_name, "name"

    def charge(self, bill: Bill) -> None:
        self._lane_bytes += bill.lane_bytes
        places = self._accounts.searchsorted(bill.accounts)
        is_new = self._accounts[places] != bill.accounts
        self._spent[places[~is_new]] += bill.bytes[~is_new]
        if is_new.any():
            self._accounts = np.insert(self._accounts, places[is_new], bill.accounts[is_new])
            self._spent = np.insert(self._spent, places[is_new], bill.bytes[is_new])
        self._loudest_bytes = int(self._spent.max())
