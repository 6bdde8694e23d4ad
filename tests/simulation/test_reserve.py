"""A lane that one token has filled, from the node that takes the lines to the seal."""

import pytest

from shoal.records.parse import parse
from shoal.windows.save import tallies
from tests.simulation.stage import perform
from tests.simulation.world import EPOCH


def test_one_token_with_very_many_names_leaves_room_for_another(monkeypatch):
    async def script(stage):
        async def send(machine, token, names):
            line = b'{"id": "%s", "ts": %d, "room": "#a", "user": "%s", "text": "hi"}'
            parsed = parse(b"\n".join([b"no record", *(line % (name, EPOCH + 1, name) for name in names)]))
            return await stage.on(machine, lambda node: node.keeper.intake.take(parsed, token))

        for turn in range(30):
            receipt = await send(
                (stage.a, stage.outsider)[turn % 2], "flooder", [b"%d-%d" % (turn, n) for n in range(20)]
            )
        assert (receipt.saved, receipt.over_quota) == (0, 20)
        assert [each.line for each in receipt.rejected] == list(range(1, 22))
        assert (await send(stage.b, "honest", [b"ann", b"bob"])).saved == 2
        await stage.close()
        assert 140 < (await stage.seal(stage.a)).records < 400

    monkeypatch.setattr(tallies, "memory_limit", lambda: 1 << 20)
    perform(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing but a token proves who sent a line")
def test_a_relay_with_very_many_names_leaves_room_for_another_that_shares_its_token(monkeypatch):
    async def script(stage):
        async def send(relay, name):
            line = b'{"id": "%s", "ts": %d, "room": "#a", "user": "%s", "text": "hi", "relay": "%s"}'
            parsed = parse(line % (name, EPOCH + 1, name, relay))
            return await stage.on(stage.a, lambda node: node.keeper.intake.take(parsed, "shared"))

        for number in range(600):
            await send(b"flooder", b"%d" % number)
        assert (await send(b"honest", b"annabel")).saved == 1

    monkeypatch.setattr(tallies, "memory_limit", lambda: 1 << 20)
    perform(script)
