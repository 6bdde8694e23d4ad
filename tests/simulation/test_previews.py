"""The same faults and promises, with every period's last windows read in instalments, however small they are."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.refresh.service import Results
from shoal.refresh.work import last_windows
from shoal.refresh.work.tables import Tables
from shoal.runtime.tasks import spawn, together
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.sources import sources_in
from shoal.windows.settings import Window
from tests.simulation import node, world
from tests.simulation.scenario import play, world_for


class PreviewingResults(Results):
    def __init__(self, keeper, run_job):
        async def run(work, niceness=0):
            return work()

        super().__init__(keeper, run_job)
        calendar, pool = keeper.calendar, SimpleNamespace(run=run)
        planner = SimpleNamespace(
            lanes_to_keep_ready=lambda: range(calendar.settings.lanes),
            own_cores=lambda: 1,
            lanes_a_node=lambda: 1,
            lanes_of_a_mate=list,
        )
        self.tables = Tables(calendar, keeper.objects, keeper.seals, keeper.sealer, planner, pool)
        self.last_windows = last_windows.LastWindows(keeper, planner, self.tables, pool)

    def duties(self):
        return super().duties() | {"prepare the last windows": self.last_windows.run}


def previewing_node(seen):
    class PreviewingNode(node.Node):
        async def _count(self, job):
            """Beside the job, it reads each last window as a seat would."""
            if job.kind == "refresh":
                await self.calendar.until_closed(job.read_through)
                slot = self.calendar.settings.slot(job.read_through - 1)
                for lane in self.calendar.settings.lanes_in(slot).all:
                    spawn(self._check(Window(lane, slot)))
            return await super()._count(job)

        async def _check(self, window):
            draft, confirm = await self.results.last_windows.drafted(window)
            if draft.digest in self.world.promises.history.blobs or not draft.own_records:
                return
            [source] = sources_in(draft, range(window.slot, window.slot + 1), self.calendar.settings)
            loaded, stored = await together([self.results.tables.load(source), self.results.tables.as_stored(source)])
            tables = [each.table for each in loaded.tables()]
            seal = await confirm()
            read = sorted(table.record(row) for table in tables for row in range(len(table)))
            assert read == unpack(self.world.promises.history.blobs[seal.digest]).messages
            assert replace(draft, digest=seal.digest, holders=seal.holders, owner=seal.owner) == seal
            assert stored.objects[0].digest == seal.digest  # which a seat fetches if it is to share the lane out
            seen["confirmed"] += 1

    return PreviewingNode


@pytest.mark.parametrize("first", [0, 20])
def test_a_confirmed_preview_has_exactly_the_sealed_records(first, monkeypatch):
    monkeypatch.setattr(last_windows, "LEAST_BYTES", 0)
    monkeypatch.setattr(node, "Results", PreviewingResults)
    monkeypatch.setattr(world, "Node", previewing_node(seen := Counter()))
    for seed in range(first, first + 20):
        print("seed", seed)
        world_for(seed).run(play)
    assert seen["confirmed"] > 50
