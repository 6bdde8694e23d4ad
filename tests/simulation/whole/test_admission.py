"""Relays that never back off, against a node's real HTTP interface. Only the cost of saving is modelled."""

import asyncio
from collections import Counter

import msgspec
import pytest

from shoal.records.receipt import Receipt
from shoal.refresh import overload
from shoal.refresh.lead.driver import Lead
from shoal.refresh.queries import Queries
from shoal.windows.save.admission import LEAST_LIVE_BYTES, LONGEST_REFUSAL_S, LiveQueue
from shoal.windows.save.intake import Intake
from tests.simulation.whole.node import SECRET
from tests.simulation.whole.scenario import FIRST_WHOLE_SEED, world_for

LINES, TEXT = 25, "." * 4000
BODY_BYTES = LINES * len(TEXT)
PATIENCE_S = 15


class NoRooms(msgspec.Struct):
    rooms: None = None


async def post(world, path, body, patience_s=PATIENCE_S):
    """The status, or None if the sender has given up."""
    head = f"POST /v1/{path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {SECRET}\r\nConnection: close\r\n"
    node, request = world.ready()[0], f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body
    answer = await world.ask(node, lambda: node.serve(request), patience_s)
    return answer and answer[0]


class Flood:
    """The node saves so many bodies a second, and does that work even for a sender who has given up."""

    def __init__(self, monkeypatch, bodies_a_second, is_short_of_cpu):
        self.answers, self.under_way, self.most_under_way, free_at = Counter(), 0, 0, 0

        async def take(_, parsed, *args):
            nonlocal free_at
            now = asyncio.get_running_loop().time()
            free_at = max(free_at, now) + len(parsed.rows) / LINES / bodies_a_second
            self.under_way += 1
            self.most_under_way = max(self.most_under_way, self.under_way)
            try:
                await asyncio.sleep(free_at - now)
            finally:
                self.under_way -= 1
            return Receipt(len(parsed.rows), 0, [])

        monkeypatch.setattr(Intake, "take", take)
        if is_short_of_cpu:
            monkeypatch.setattr(overload, "MOST_OVERSLEEP_S", -1)

    async def send(self, world, relay, age_s=0, lines=LINES):
        record = {"id": "1", "ts": world.wall() - age_s, "relay": relay, "room": "#a", "user": "u", "text": TEXT}
        status = await post(world, "records", (msgspec.json.encode(record) + b"\n") * lines)
        self.answers[status] += 1
        return status

    def run(self, relays, script, age_s=0):
        async def keep_sending(world, relay):
            while True:
                if await self.send(world, relay, age_s) != 200:
                    await asyncio.sleep(0.1)

        async def play(world):
            await asyncio.sleep(5)
            sending = [asyncio.create_task(keep_sending(world, f"r{number}")) for number in range(relays)]
            await script(world)
            for each in sending:
                each.cancel()

        world_for(FIRST_WHOLE_SEED).run(play)

    async def measure(self, after_s, for_s):
        await asyncio.sleep(after_s)
        self.answers.clear()
        self.most_under_way = 0
        await asyncio.sleep(for_s)


@pytest.mark.parametrize("is_short_of_cpu", [True, False])
@pytest.mark.parametrize("age_s", [0, 60])
def test_an_overloaded_node_acknowledges_nearly_all_that_it_can_save(monkeypatch, is_short_of_cpu, age_s):
    flood = Flood(monkeypatch, 8, is_short_of_cpu)

    async def script(world):
        await flood.measure(after_s=50, for_s=40)
        assert flood.answers[200] > 0.8 * 8 * 40
        assert flood.answers[503] < 200 * 40 / (LONGEST_REFUSAL_S - 1)
        assert await flood.send(world, "quiet", lines=2) == 200

    flood.run(200, script, age_s)


def test_a_node_that_keeps_up_refuses_nothing_and_lets_more_in(monkeypatch):
    flood = Flood(monkeypatch, 100, is_short_of_cpu=True)

    async def script(world):
        await flood.measure(after_s=0, for_s=8)
        assert set(flood.answers) == {200} and flood.most_under_way == 200

    flood.run(200, script)


def test_records_give_way_while_they_hold_up_the_newest_result_and_no_longer(monkeypatch):
    flood = Flood(monkeypatch, 20, is_short_of_cpu=True)

    async def script(world):
        with monkeypatch.context() as late:
            late.setattr(Lead, "overdue_by_calendar_s", 1000.0)
            await flood.measure(after_s=10, for_s=5)
            assert flood.answers[200] and flood.most_under_way * BODY_BYTES <= LEAST_LIVE_BYTES
        await flood.measure(after_s=10, for_s=5)
        assert set(flood.answers) == {200} and flood.most_under_way == 40

    flood.run(40, script)


@pytest.mark.parametrize("lag_grows_by", [1, 0])
def test_a_late_result_has_half_of_the_time_to_itself_and_no_more(monkeypatch, lag_grows_by):
    flood = Flood(monkeypatch, 100, is_short_of_cpu=True)

    async def script(world):
        began, lag_s = world.loop.now, 10 * 2 * overload.PAUSE_S
        overdue_s = property(lambda _: lag_s + lag_grows_by * (world.loop.now - began))
        monkeypatch.setattr(Lead, "overdue_by_calendar_s", overdue_s)
        monkeypatch.setattr(LiveQueue, "is_tight", True)
        for _ in range(2):
            await flood.measure(after_s=1, for_s=overload.PAUSE_S - 1)
            assert not flood.answers
            await flood.measure(after_s=0, for_s=overload.PAUSE_S)
            assert set(flood.answers) == {200}

    flood.run(1, script)


@pytest.mark.parametrize(("relays", "status"), [(1, 200), (40, 503)])
def test_a_query_that_delays_the_result_is_ended_only_if_records_are_refused(monkeypatch, relays, status):
    flood = Flood(monkeypatch, 20, is_short_of_cpu=True)

    async def answer(*_, **__):
        monkeypatch.setattr(Lead, "overdue_by_calendar_s", 1000.0)
        return await asyncio.sleep(10, NoRooms())

    async def script(world):
        monkeypatch.setattr(Queries, "answer", answer)
        assert await post(world, "queries", b'{"from": 0, "to": 10}') == status

    flood.run(relays, script)
