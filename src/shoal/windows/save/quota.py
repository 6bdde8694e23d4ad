"""How much one name, and one lane, may save for one slot. A record counts once, in the slot of its own time.

| When | A name is refused | As |
|---|---|---|
| At any time | once it has saved `name_bytes` | name |
| Loud names have used up their part of the lane | if it would pass `FAIR_BYTES`, and so be loud | crowded |
| The lane is full (lane_memory.py) | unless its sender has a share of the reserve left | lane |

A message is charged to its name once, however many relays report it. Each of its sightings takes its own few bytes of
the lane. A join or a part is charged as a message, but each of its copies that has another time takes its whole size.
The note of an alias's relay takes only its own bytes. It is refused with its account, but no line is rejected for it.

So loud senders, under however many names, take at most half of a lane. Only what names save beyond `FAIR_BYTES` counts
towards that, so a busy hour does not make abusers of people who talk a lot.

Very many quiet names can still fill it. So it is full a little early, and has a reserve for records that are sent again
with their sender's name (reserve.py).

Aliases stay in memory for their whole life, so a window may also take only half of the room that its lane's earlier
windows have left for them.
"""

from collections.abc import Sequence
from itertools import compress

import numpy as np
import xxhash
from numpy.typing import NDArray

from shoal.native.accounts import Accounts
from shoal.native.sightings import timeless
from shoal.records.marks import unmarked
from shoal.records.record import SIGHTED_PREFIX, mixed
from shoal.records.sightings import Sightings
from shoal.windows.rows import ALIAS_TAG, are_sent, joined, rows_of, tags_of
from shoal.windows.save.batching import Limit
from shoal.windows.save.reserve import Reserve
from shoal.windows.seal.contents import DECODED_ALIAS_BYTES
from shoal.windows.settings import Settings

BYTES_A_HORIZON = 256 << 20  # a node keeps three horizons in memory, and the smallest node has 2 GiB
LEAST_BYTES = 4 << 20  # however short the window: several times a request of `shoal send`
FAIR_BYTES = 32 << 10  # about 50 ordinary messages
ROW_BYTES = 512  # what the analysis needs for a record, beyond the record itself
COPY_BYTES = 128  # a copy's columns and keys, until counting drops it
TIMES_HELD = 4  # a record's bytes are in memory for three horizons, and once more in the analysis
LOUD_SHARE = 1 / 12  # of a lane's memory, in one slot
RESERVE_SHARE = 1 / 4  # of what a slot is assured, half of it within the limit: so one sender alone can save just that
ALIAS_SHARE = 1 / 8  # of a node's memory
LEAST_ALIAS_BYTES = 256 << 10  # a window takes about 800 aliases, however little room is left
MOST_COST_A_BYTE = TIMES_HELD + ROW_BYTES // 15 + 1  # no record that is charged is shorter
UNLIMITED = 1 << 60

_PRICES = ROW_BYTES, COPY_BYTES, TIMES_HELD, DECODED_ALIAS_BYTES, FAIR_BYTES
_SLOT_MIXER = np.uint64(0x9E3779B97F4A7C15)


def name_bytes(settings: Settings, slot: int) -> int:
    horizon_s = settings.at((slot + 1) * settings.window_s).horizon_s
    return max(BYTES_A_HORIZON * settings.window_s // horizon_s, LEAST_BYTES)


def reason_for(limit: Limit, settings: Settings, slot: int) -> str:
    span = f"for {settings.window_s} s of chat"
    if limit == "name":
        most = f"{name_bytes(settings, slot) / 2**20:.0f} MiB"
        return f"this user has reached the limit of {most} that one name may save {span}"
    if limit == "crowded":
        return f"loud names have filled their part of this user's lane, so each may save {FAIR_BYTES >> 10} KiB {span}"
    if limit == "aliases":
        return "this user's lane has taken all the aliases that it can in this window; send this one in a later window"
    return f"this user's lane has saved all that its nodes have memory {span}; add nodes or memory"


def accounts_of(
    name_hashes: NDArray[np.uint64], is_alias: NDArray[np.bool_], slots: NDArray[np.int64]
) -> NDArray[np.uint64]:
    """A name's aliases are counted apart from its messages, so that a loud name can still be freed."""
    return name_hashes + is_alias + slots.view(np.uint64) * _SLOT_MIXER


def exemptions_for(records: Sequence[bytes]) -> tuple[NDArray[np.uint64], NDArray[np.intp]]:
    """A key for each sighting, and its record's place. Listed among the refused accounts, it is saved all the same."""
    is_sighted = np.array([each.startswith(SIGHTED_PREFIX) for each in records], np.bool_)
    bare = (timeless(each) if sighted else unmarked(each) for each, sighted in zip(records, is_sighted, strict=True))
    hashes = np.fromiter(map(xxhash.xxh3_64_intdigest, bare), np.uint64, len(records))
    sightings = Sightings.of_blob(b"".join(compress(records, is_sighted)))
    places, others = np.flatnonzero(is_sighted)[sightings.owner], np.flatnonzero(~is_sighted)
    keys = mixed(mixed(sightings.ts.view(np.uint64) + hashes[places]) + sightings.mark)
    return np.append(keys, hashes[others]), np.append(places, others)


class _Charged:
    """A blob's messages, joins, parts and aliases. Heard relays and stamps are bounded elsewhere."""

    def __init__(self, blob: bytes, slot: int) -> None:
        self.all_rows = rows_of(blob)
        tags = tags_of(blob, self.all_rows)
        self.places = np.flatnonzero(are_sent(tags))
        self.rows, self.is_alias = self.all_rows[self.places], tags[self.places] == ALIAS_TAG
        self.accounts = accounts_of(self.rows["name_hash"], self.is_alias, np.array([slot], np.int64))


class Bill:
    """What a blob of one slot's records would cost each account.

    `bytes` are for the messages and aliases that are new, and `held_bytes` add the sizes of their copies.
    """

    def __init__(self, blob: bytes, slot: int, spending: Accounts) -> None:
        self._blob, self._own = blob, _Charged(blob, slot)
        self.accounts, self._places = np.unique(self._own.accounts, return_inverse=True)
        self.of_aliases = self._places[self._own.is_alias]  # places among the accounts
        self.lane_bytes, costs = spending.bill(blob)
        *columns, self._is_unmet = np.frombuffer(costs, np.int64).reshape(-1, 3).T
        self.bytes, self.held_bytes = (np.bincount(self._places, each).astype(np.int64) for each in columns)

    def without(self, is_refused: NDArray[np.bool_], but_copies: bool) -> bytes:
        """The blob, less the records of some accounts."""
        if not is_refused.any():
            return self._blob
        own, goes = self._own, is_refused[self._places]
        if but_copies:
            goes &= own.is_alias | (self._is_unmet > 0)
        return joined(self._blob, np.delete(own.all_rows, own.places[goes]))


def exemptions(offered: bytes, fresh: bytes, taken: bytes, slot: int, refused: dict[int, Limit]) -> dict[int, Limit]:
    """For the records of refused accounts that were saved before, or are copies."""

    def keys_in(blob: bytes) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
        """With the account of each."""
        own = _Charged(blob, slot)
        theirs = np.isin(own.accounts, np.fromiter(refused, np.uint64, len(refused)))
        keys, places = exemptions_for(
            [blob[at : at + size] for at, size in own.rows[theirs][["start", "size"]].tolist()]
        )
        return keys, own.accounts[theirs][places]

    (keys, accounts), kept = keys_in(offered), keys_in(taken)[0]
    is_exempt = np.isin(keys, kept) | ~np.isin(keys, keys if fresh is offered else keys_in(fresh)[0])
    return dict(zip(keys[is_exempt].tolist(), map(refused.__getitem__, accounts[is_exempt].tolist()), strict=True))


class Quota:
    """One lane's, for one slot. The batch in which a name or the lane passes its limit is its last.

    `most_of_lane` may be changed between batches, as the slots around this one fill.
    """

    def __init__(
        self, slot: int, most_of_name: int, most_of_lane: int, most_of_loud: int = UNLIMITED, reserve: int = 0
    ) -> None:
        self._slot, self._most_of_name, self._most_of_loud = slot, most_of_name, most_of_loud
        self.most_of_lane, self.lane_bytes = most_of_lane, 0
        self._kept_back, self._reserve = reserve // 2, Reserve(reserve)
        self._spending, self._has_started_over = Accounts(slot * int(_SLOT_MIXER), _PRICES), False

    @property
    def _room_in_lane(self) -> int:
        return self.most_of_lane - self._kept_back - self.lane_bytes

    @property
    def _room_for_loud(self) -> int:
        return min(self._most_of_loud, self.most_of_lane // 2) - self._spending.of_the_loud

    @property
    def nbytes(self) -> int:
        return self._spending.nbytes

    def start_over(self) -> int:
        """Forgets all that was charged, and returns the bytes that this frees.

        The totals must go with the messages, or each further copy would be added to them as a new one. So that the
        limits still bound a flood, it does this only once, and only while the lane is under half full.
        """
        if self._has_started_over or not 0 < 2 * self.lane_bytes <= self.most_of_lane:
            return 0
        freed, self._has_started_over = self.nbytes, True
        self._spending, self.lane_bytes = Accounts(self._slot * int(_SLOT_MIXER), _PRICES), 0
        return freed

    def surely_takes(self, blob: bytes) -> bool:
        """Whether none of the records could be refused, whoever's they are. Their size alone usually shows that."""
        room = min(self._most_of_name - self._spending.loudest - 1, self._room_for_loud, self._room_in_lane - 1)
        return len(blob) * MOST_COST_A_BYTE <= room or (room > 0 and self._spending.bill(blob)[0] <= room)

    def bill(self, blob: bytes) -> Bill:
        """What the records would cost."""
        return Bill(blob, self._slot, self._spending)

    def refusals(self, bill: Bill, sender: str = "") -> tuple[NDArray[np.bool_], Limit]:
        """Which of the bill's accounts are refused, and why. With a sender, the bill may draw on the reserve."""
        has_share = sender and self._reserve.has_room(sender, bill.lane_bytes)
        if self._room_in_lane <= 0 and not has_share:
            return np.ones(len(bill.accounts), np.bool_), "lane"
        spent, held = np.frombuffer(self._spending.spent(bill.accounts.tobytes()), np.int64).reshape(-1, 2).T
        if bill.lane_bytes > self._room_for_loud:
            return held + bill.held_bytes > FAIR_BYTES, "crowded"
        return (spent >= self._most_of_name) & (bill.bytes > 0), "name"

    def charge(self, blob: bytes, sender: str = "") -> int:
        """Returns the memory that the aliases among the records will take."""
        lane_bytes, alias_bytes = self._spending.charge(blob)
        if sender and self._room_in_lane <= 0:
            self._reserve.take(sender, lane_bytes)
        self.lane_bytes += lane_bytes
        return alias_bytes


class AliasCharges:
    """The memory that one window's aliases will take, in `total`.

    It knows the aliases itself, so their copies cost nothing more after their slot's tally has been forgotten.
    """

    def __init__(self) -> None:
        self.total, self._spending = 0, Accounts(0, _PRICES)

    def charge(self, blob: bytes) -> None:
        rows = rows_of(blob)
        self.total += self._spending.charge(joined(blob, rows[tags_of(blob, rows) == ALIAS_TAG]))[1]
