import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from shoal.node.http import records as api_records
from shoal.node.http.records import SLICE_BYTES, SLICE_LINES
from shoal.node.turns import Turns
from shoal.records.folding import IdForm
from shoal.records.parse import parse
from shoal.records.receipt import Receipt


@pytest.fixture
def lines_in_each_turn(monkeypatch):
    async def save(parts, parsed, token, sender, may_collect):
        return Receipt(0, 0, [])

    async def count(bodies):
        keeper = SimpleNamespace(calendar=SimpleNamespace(page=SimpleNamespace(id_form=IdForm.SPELT)))
        parts, lines, turn = SimpleNamespace(parsing=Turns(), keeper=keeper), Counter(), 0

        def counted(body, first_line, ids):
            lines[turn] += body.count(b"\n")
            return parse(body, first_line, ids=ids)

        monkeypatch.setattr(api_records, "parse", counted)
        saves = asyncio.gather(
            *(api_records._save_body(parts, body, "relay", lambda bad_lines: None) for body in bodies)
        )
        while not saves.done():
            turn += 1
            await asyncio.sleep(0)
        await saves
        return list(lines.values())

    monkeypatch.setattr(api_records, "_save", save)
    return count


async def test_small_bodies_that_arrive_together_are_parsed_in_one_turn(lines_in_each_turn):
    assert await lines_in_each_turn([b"x" * 2000 + b"\n"] * 100) == [100]


async def test_large_bodies_take_turns(lines_in_each_turn):
    assert await lines_in_each_turn([b"x" * (SLICE_BYTES - 1) + b"\n"] * 8) == [1] * 8


async def test_a_body_of_many_short_lines_takes_many_turns(lines_in_each_turn):
    assert max(await lines_in_each_turn([b"x\n" * 10 * SLICE_LINES])) <= 2 * SLICE_LINES
