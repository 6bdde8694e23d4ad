"""The board, with a job that ends when the test says."""

import asyncio
import contextlib
import functools
from types import SimpleNamespace

import pytest

from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.refresh import watermarks
from shoal.refresh.delivery import Vouched
from shoal.refresh.lead.failures import uncounted
from shoal.refresh.watermarks import ShareWatermarks, WatermarkBoard
from shoal.refresh.work.plan import Job
from shoal.runtime.grid import Grid
from shoal.runtime.network import RetryLater
from shoal.windows.settings import Settings
from tests.simulation.loop import VirtualLoop
from tests.support.cluster import json_lines
from tests.support.scripted import END, START, sighting

SETTINGS = Settings(lanes=1)


def on_virtual_time(test):
    """For a test in which time limits run out. A pause of this process would otherwise end the others too."""

    @functools.wraps(test)
    def run(**fixtures):
        errors = []
        loop = VirtualLoop(errors.append)
        task = loop.outside.start(test(**fixtures))
        loop.run(task.done)
        loop.outside.kill()
        loop.run(lambda: not loop.ready)
        task.result()
        assert not errors

    return run


class Nodes:
    """On a grid of three rows. `frozen` is in the crew and never answers, and the lead's first way round is `dead`."""

    def __init__(self, crew=("frozen", "keeper", "other"), slowness=1):
        names = ["keeper", "corner", "frozen", "dead", "lead", "spare", "other", "entry", "last"]
        seats = {name: seat for seat, name in enumerate(names)}
        layout = SimpleNamespace(crews=[crew], names=names, seats=seats, grid=Grid(9, 3))
        page = SimpleNamespace(kept=SimpleNamespace(oldest=0), timing=SETTINGS, is_upgrading=False)
        self.layout, self.page, never = layout, page, asyncio.Event()
        calendar = SimpleNamespace(settings=SETTINGS, page=page, placement=lambda: layout, until=lambda _: never.wait())
        self.restart = lambda name: self._boards.update({name: WatermarkBoard(name, calendar, self)})
        self._boards = {name: WatermarkBoard(name, calendar, self, lambda: slowness) for name in names}
        self.entry, self.lead = self._boards["entry"], self._boards["lead"]
        self.was_read, self.stalled = asyncio.Event(), {"frozen"}

    async def call(self, name, call):
        if name in self.stalled:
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


@on_virtual_time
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


async def note_late(nodes):
    lines = json_lines([sighting("1", END - 5, relay="held")])
    await nodes.entry.note_late(parse(lines.encode()), {SETTINGS.slot(END - 5): SETTINGS.slot(END)})


@pytest.fixture
def hasty(monkeypatch):
    for name, seconds in {"PASS_ON_WAIT_S": 0.02, "ASK_EVERY_S": 0.01, "FIRST_ANSWER_S": 0.2}.items():
        monkeypatch.setattr(watermarks, name, seconds)


@on_virtual_time
async def test_late_records_are_not_acknowledged_until_most_of_the_crew_know_of_them(hasty):
    nodes = Nodes(crew=("other", "keeper", "spare"))
    nodes.stalled = {"other", "spare"}
    for _ in range(2):
        with pytest.raises(RetryLater):
            await note_late(nodes)
    nodes.stalled = {"other"}
    await note_late(nodes)
    nodes.stalled = set()
    await nodes.lead.vouch([("held", Vouched(((0, END),)))])
    assert await nodes.states("refresh", END) == {"held": ("behind", ((END - 150, END),))}


@on_virtual_time
async def test_a_node_whose_loop_runs_late_outwaits_a_crew_that_is_as_slow(hasty):
    async def slowly(name, call):
        await asyncio.sleep(3 * watermarks.FIRST_ANSWER_S)
        return await usual(name, call)

    nodes = Nodes(crew=("other", "keeper", "spare"), slowness=500)
    nodes.stalled, usual, nodes.call = set(), nodes.call, slowly
    await note_late(nodes)
    nodes.call = usual
    await nodes.lead.vouch([("held", Vouched(((0, END),)))])
    assert await nodes.states("query", END) == {"held": ("complete", ())}


@on_virtual_time
async def test_late_records_are_known_though_three_nodes_stall_on_the_ways_to_the_crew(hasty):
    nodes = Nodes(crew=("keeper", "frozen", "spare"))
    nodes.stalled = {"corner", "other", "last"}
    await note_late(nodes)
    for task in asyncio.all_tasks() - {asyncio.current_task()}:
        task.cancel()
    nodes.stalled = {"entry"}
    await nodes.lead.vouch([("held", Vouched(((0, END),)))])
    assert await nodes.states("refresh", END) == {"held": ("behind", ((END - 150, END),))}


@pytest.mark.parametrize("told", ["lead", "keeper"])
@on_virtual_time
async def test_a_member_that_missed_late_records_takes_no_watermark_while_its_mates_stall(hasty, told):
    nodes = Nodes(crew=("keeper", "other", "spare"))
    nodes.stalled = {"keeper"}
    await note_late(nodes)
    nodes.stalled = {"other", "spare"}
    with contextlib.suppress(RetryLater):
        await nodes._boards[told].vouch([("held", Vouched(((0, END),)))])
    assert await nodes.states("query", END) == await nodes.states("refresh", END) == {}


async def test_a_member_gets_one_call_at_a_time_from_a_peer_and_asks_its_mates_only_about_what_is_new():
    nodes, calls, may_answer = Nodes(crew=("keeper", "other", "spare")), [], asyncio.Event()
    nodes.stalled, usual = set(), nodes.call
    await nodes.lead.vouch([("known", Vouched(((0, END),)))])

    async def call(name, request):
        calls.append((name, request))
        await may_answer.wait()
        return await usual(name, request)

    nodes.call, relays = call, [f"relay{number}" for number in range(50)]
    forward = nodes._boards["corner"].handlers[ShareWatermarks]
    giving = []
    for relay in relays:
        giving.append(asyncio.create_task(forward(ShareWatermarks("keeper", {relay: Vouched(((0, END),))}))))
        await asyncio.sleep(0)
    may_answer.set()
    await asyncio.gather(*giving)
    assert len([request for name, request in calls if name == "keeper" and request.known]) == 2
    assert {relay for _, request in calls if request.known is None for relay in request.relays} == set(relays)
    assert nodes._boards["keeper"]._known.keys() == {"known", *relays}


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


async def test_a_node_that_stops_between_two_writes_keeps_its_watermarks(tmp_path, monkeypatch):
    monkeypatch.setattr(watermarks, "PASS_ON_EVERY_S", 0.01)
    nodes, file = Nodes(crew=("keeper",)), tmp_path / "watermarks.json"
    keeping = asyncio.create_task((keeper := nodes._boards["keeper"]).keep(file, lambda: 0))
    await keeper.vouch([("first", Vouched(((0, END),)))])
    while not file.exists() or keeper._writing.locked():
        await asyncio.sleep(0.01)
    monkeypatch.setattr(watermarks, "WRITE_EVERY_S", 3600)
    await keeper.vouch([("second", Vouched(((0, END),)))])
    await asyncio.sleep(0.05)
    keeping.cancel()
    await asyncio.wait([keeping])
    assert b"second" in file.read_bytes()


CREWS = ("keeper", "corner", "frozen"), ("lead", "spare", "other"), ("entry", "last", "spare")
RELAYS = [f"relay{number}" for number in range(30)]


def with_three_crews(is_upgrading=False):
    nodes, apart = Nodes(), watermarks.LANES_APART
    nodes.stalled, nodes.page.is_upgrading = set(), is_upgrading
    nodes.layout.crews = [CREWS[(lane - watermarks.FIRST_LANE) // apart] for lane in range(3 * apart)]
    return nodes


async def note_all_late(board):
    lines = json_lines(sighting("1", END - 5, relay=relay) for relay in RELAYS)
    await board.note_late(parse(lines.encode()), {SETTINGS.slot(END - 5): SETTINGS.slot(END)})


async def test_a_larger_cluster_shares_the_relays_among_crews_and_a_result_hears_of_them_all():
    nodes = with_three_crews()
    await note_all_late(nodes._boards["dead"])
    await nodes._boards["dead"].vouch((relay, Vouched(((0, END),))) for relay in RELAYS)
    shares = [nodes._boards[crew[0]]._known.keys() for crew in CREWS]
    assert sorted(relay for share in shares for relay in share) == sorted(RELAYS)
    assert max(map(len, shares)) < len(RELAYS) / 2
    assert await nodes.states("query", END) == dict.fromkeys(RELAYS, ("complete", ()))
    assert {each.relay for each in await nodes.lead.gaps()} == set(RELAYS)


@on_virtual_time
async def test_a_member_tells_no_watermark_of_another_crews_relay(hasty):
    """It may lack the notes that came before it."""
    nodes = with_three_crews()
    await note_all_late(nodes.lead)
    await nodes.entry.vouch((relay, Vouched(((0, END),))) for relay in RELAYS)
    told = await nodes.call("entry", ShareWatermarks("entry"))
    assert 0 < len(told) < len(RELAYS)
    assert all(each.late and each.spans for each in told.values())


async def test_an_upgrade_keeps_to_one_crew_whose_notes_still_count_afterwards():
    nodes = with_three_crews(is_upgrading=True)
    await note_all_late(nodes._boards["dead"])
    assert [len(nodes._boards[crew[0]]._known) for crew in CREWS] == [len(RELAYS), 0, 0]
    nodes.page.is_upgrading = False
    await nodes.entry.vouch((relay, Vouched(((0, END),))) for relay in RELAYS)
    heard = await nodes.lead._ask_crews()
    assert {heard[relay].delivery(relay, START, END, SETTINGS.slot(END)).state for relay in RELAYS} == {"behind"}
