"""The board, with a job that ends when the test says."""

import asyncio
from types import SimpleNamespace

from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.refresh import watermarks
from shoal.refresh.delivery import Vouched
from shoal.refresh.lead.failures import uncounted
from shoal.refresh.watermarks import WatermarkBoard
from shoal.refresh.work.plan import Job
from shoal.runtime.grid import Grid
from shoal.runtime.network import RetryLater
from shoal.windows.settings import Settings
from tests.support.cluster import json_lines
from tests.support.scripted import END, START, sighting

SETTINGS = Settings(lanes=1)


class Nodes:
    """On a grid of three rows. `frozen` is in the crew and never answers, and the lead's first way round is `dead`."""

    def __init__(self, crew=("frozen", "keeper")):
        names = ["keeper", "corner", "frozen", "dead", "lead", "spare", "other", "entry", "last"]
        seats = {name: seat for seat, name in enumerate(names)}
        layout = SimpleNamespace(crews=[crew], names=names, seats=seats, grid=Grid(9, 3))
        calendar = SimpleNamespace(settings=SETTINGS, placement=lambda: layout)
        self.restart = lambda name: self._boards.update({name: WatermarkBoard(name, calendar, self)})
        self._boards = {name: WatermarkBoard(name, calendar, self) for name in names}
        self.entry, self.lead = self._boards["entry"], self._boards["lead"]
        self.was_read = asyncio.Event()

    async def call(self, name, call):
        if name == "frozen":
            await asyncio.Event().wait()
        if name == "dead":
            raise RetryLater("it is down")
        if name == "keeper" and call.known is None:
            self.was_read.set()
        return await self._boards[name].handlers[type(call)](call)

    async def states(self, kind, read_through, meanwhile=None):
        async def run_job(job):
            if meanwhile:
                await meanwhile
            if kind != "query":
                self.was_read.clear()
                await self.was_read.wait()
            result = uncounted(END, SETTINGS)
            result.read_through, result.coverage.windows = job.read_through, []  # so that none is missing
            return result

        around = await self.lead.as_of_now() if kind == "query" else self.lead.around
        result = await around(run_job)(Job(Question(START, END), read_through, kind))
        return {each.relay: (each.state, each.gaps) for each in result.coverage.delivery}


async def test_a_watermark_counts_after_the_close_but_not_for_late_records_that_were_not_read(monkeypatch):
    monkeypatch.setattr(watermarks, "PASS_ON_WAIT_S", 0.01)
    monkeypatch.setattr(watermarks, "ASK_EVERY_S", 0.01)
    nodes, complete = Nodes(), ("complete", ())

    async def after_the_close():
        await nodes.entry.vouch([("repeats", Vouched(((0, END - 2),)))])
        lines = json_lines(sighting("1", END - 5, relay=relay) for relay in ("held", "repeats"))
        await nodes.entry.note_late(parse(lines.encode()), {SETTINGS.slot(END - 5): SETTINGS.slot(END)})
        await nodes.entry.vouch((relay, Vouched(((0, END),))) for relay in ("held", "repeats", "prompt"))

    first = await nodes.states("refresh", END, after_the_close())
    assert first == {"held": ("behind", ((END - 150, END),)), "prompt": complete, "repeats": complete}
    assert (
        await nodes.states("reissue", END + 900) == await nodes.states("query", END) == dict.fromkeys(first, complete)
    )


async def test_late_records_are_known_once_they_are_acknowledged_though_nodes_then_restart():
    nodes = Nodes(crew=("other", "keeper"))
    lines = json_lines([sighting("1", END - 5, relay="held")])
    await nodes.entry.note_late(parse(lines.encode()), {SETTINGS.slot(END - 5): SETTINGS.slot(END)})
    for task in asyncio.all_tasks() - {asyncio.current_task()}:
        task.cancel()
    nodes.restart("entry")
    nodes.restart("keeper")
    await nodes.lead.vouch([("held", Vouched(((0, END),)))])
    nodes.restart("other")
    assert await nodes.states("refresh", END) == {"held": ("behind", ((END - 150, END),))}


async def test_a_crew_that_was_away_hears_of_late_records_when_it_returns(monkeypatch):
    async def refuse(*_):
        raise RetryLater("it is away")

    monkeypatch.setattr(watermarks, "ASK_EVERY_S", 0)
    nodes, lines = Nodes(crew=("other", "keeper")), json_lines([sighting("1", END - 5, relay="held")])
    with monkeypatch.context() as away:
        away.setattr(nodes, "call", refuse)
        await nodes.entry.note_late(parse(lines.encode()), {SETTINGS.slot(END - 5): SETTINGS.slot(END)})
    await nodes.lead.vouch([("held", Vouched(((0, END),)))])
    assert await nodes.states("refresh", END) == {"held": ("behind", ((END - 150, END),))}


async def test_a_query_uses_no_watermark_from_after_it_was_asked():
    nodes = Nodes(crew=("other", "keeper"))
    await nodes.entry.vouch([("r", Vouched(((0, START + 5),)))])
    around = await nodes.lead.as_of_now()
    await nodes.lead.vouch([("r", Vouched(((0, END),)))])
    result = uncounted(END, SETTINGS)
    result.coverage.windows = []
    await around(lambda _: asyncio.sleep(0, result))(Job(Question(START, END), END, "query"))
    assert [each.gaps for each in result.coverage.delivery] == [((START + 5, END),)]


async def test_late_records_are_on_disk_before_they_are_acknowledged(tmp_path, monkeypatch):
    monkeypatch.setattr(watermarks, "PASS_ON_WAIT_S", 60)
    nodes, file = Nodes(crew=("keeper",)), tmp_path / "watermarks.json"
    keeping = asyncio.create_task(nodes._boards["keeper"].keep(file, lambda: 0))
    lines = json_lines([sighting("1", END - 5, relay="held")])
    await nodes.entry.note_late(parse(lines.encode()), {SETTINGS.slot(END - 5): SETTINGS.slot(END)})
    assert b"held" in file.read_bytes()
    keeping.cancel()
