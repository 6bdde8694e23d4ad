import asyncio

import pytest

from shoal.node import comparisons
from shoal.node.comparisons import UNKNOWN, Comparisons, Marks
from shoal.runtime.network import RetryLater
from shoal.windows.keeper import Lack

WHOLE = Lack(0, None)


async def whole(_):
    return WHOLE


async def stuck(_):
    await asyncio.Event().wait()


async def failing(_):
    raise RetryLater("the disk failed")


async def test_those_who_ask_during_a_comparison_share_the_next():
    compared, may_end, each = [], asyncio.Event(), Comparisons()

    async def compare(marks):
        compared.append(marks.version)
        await may_end.wait()
        return Lack(marks.version, None)

    asking = [asyncio.create_task(each.lack(Marks(version=1), compare))]
    while not compared:
        await asyncio.sleep(0)
    asking += [asyncio.create_task(each.lack(Marks(version=version), compare)) for version in range(2, 9)]
    await asyncio.sleep(0)
    may_end.set()
    assert [lack.copies for lack in await asyncio.gather(*asking)] == [1, *[8] * 7]
    assert compared == [1, 8]


@pytest.mark.parametrize(
    ("compare", "marks", "doing"),
    [(stuck, Marks(version=1), None), (stuck, Marks(crews=(1, 0)), UNKNOWN), (failing, Marks(), UNKNOWN)],
)
async def test_a_recent_comparison_stands_in_only_for_a_slow_one_of_the_same_crews(compare, marks, doing, monkeypatch):
    assert await (each := Comparisons()).lack(Marks(), whole) == WHOLE
    monkeypatch.setattr(comparisons, "PATIENCE_S", 0.01)
    monkeypatch.setattr(comparisons, "BRIEF_PATIENCE_S", 0.01 if compare is stuck else 60)
    assert (await each.lack(marks, compare)).doing == doing
