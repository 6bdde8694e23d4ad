import pytest

from shoal.refresh import tables
from shoal.windows.seals import Seal


async def test_a_query_is_refused_before_it_outgrows_the_memory(monkeypatch):
    async def loaded(_, seal):
        return seal.slot

    def seal(slot):
        return Seal(lane=0, slot=slot, owner="n0", holders=("n0",), records=400, digest="0")

    monkeypatch.setattr(tables, "MOST_QUERY_RECORDS", 1000)
    monkeypatch.setattr(tables.Tables, "load", loaded)
    load = tables.Tables(keeper=None).load_within_memory()
    assert [await load(seal(slot)) for slot in (1, 2, 2)] == [1, 2, 2]  # a second try is not more data
    with pytest.raises(tables.TooLarge, match="shorter range"):
        await load(seal(3))
