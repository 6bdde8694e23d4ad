"""What an erasure owes to a version, case or part of the audit log that it could not read.

The object may be on a disk that comes back, or be lost for good. So the erasure leaves a note and ends, and holds up no
later one. Every later erasure pays the debts that it can, and one of nobody is begun for that once an object is back.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from shoal.erasure.extent import of_nobody
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.erasing import Resealed, ResealedWindows
from shoal.runtime.tasks import or_none
from shoal.windows.erasures import Erasure, number_at
from shoal.windows.keeper import Keeper
from shoal.windows.store.lost import LOST

DEBTS = "owed/"
LOOK_EVERY_S, LONGEST_PAUSE_S = 5.0, 3600.0


class Debt(msgspec.Struct, frozen=True):
    """The `erasure` has yet to be applied to the object of the ledger's `entry`. It has `resealed` these windows."""

    entry: str
    erasure: Erasure
    resealed: list[tuple[tuple[int, int], Resealed]]

    @property
    def key(self) -> str:
        return f"{DEBTS}{self.entry}/{self.erasure.number:08}"


class _Pointing(msgspec.Struct):
    """A case that has been deleted keeps its entry, with a null `case`."""

    lane: int
    digest: str
    holders: tuple[str, ...] = ()
    case: object = True


async def read_debts(ledger: Ledger) -> dict[str, list[Debt]]:
    """For each entry, oldest first."""
    by_entry = defaultdict[str, list[Debt]](list)
    for found in (await ledger.scan(DEBTS, DEBTS + "~")).values():
        debt = msgspec.json.decode(found.value, type=Debt)
        by_entry[debt.entry].append(debt)
    return dict(by_entry)


async def owe(ledger: Ledger, entry: str, erasure: Erasure, resealed: ResealedWindows) -> None:
    debt = Debt(entry, replace(erasure, sightings={}), list(resealed.items()))
    await ledger.swap(debt.key, 0, msgspec.json.encode(debt))


async def settle(ledger: Ledger, debt: Debt) -> None:
    await ledger.delete(debt.key, debt.key + "~")


async def keep_collecting(keeper: Keeper, is_ours: Callable[[], bool]) -> None:
    """The pause grows while objects come and go again before they are rewritten."""
    calendar, ledger, pause_s, clear_at = keeper.calendar, keeper.ledger, LOOK_EVERY_S, 0
    while True:
        await asyncio.sleep(pause_s)
        if (page := calendar.page).erasure_step == clear_at or page.is_erasing or not is_ours():
            continue
        if not (debts := await read_debts(ledger)):
            clear_at = page.erasure_step
        if True in [await _is_back(keeper, each) for each in debts.values()]:
            await calendar.begin_erasure(of_nobody(number_at(page.erasure_step) + 1, keeper.liveness.now()))
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)
        else:
            pause_s = LOOK_EVERY_S


async def _is_back(keeper: Keeper, debts: list[Debt]) -> bool:
    """Nothing is owed to an object that has expired, or that a restore has given up."""
    entry = await keeper.ledger.get(debts[0].entry)
    if entry and (item := msgspec.json.decode(entry.value, type=_Pointing)).digest != LOST and item.case is not None:
        return await or_none(keeper.objects.fetch(item.digest, item.holders, item.lane)) is not None
    for debt in debts:
        await settle(keeper.ledger, debt)
    return False
