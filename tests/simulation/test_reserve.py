"""A lane that one token has filled, from the node that takes the lines to the seal."""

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

    monkeypatch.setattr(tallies, "memory_limit", lambda: 460 << 10)
    perform(script)


async def send_as(stage, token, *senders):
    """One request, with a line for each relay and name."""
    line = b'{"id": "%s", "ts": %d, "room": "#a", "user": "%s", "text": "hi", "relay": "%s"}'
    parsed = parse(b"\n".join(line % (name, EPOCH + 1, name, relay) for relay, name in senders))
    return await stage.on(stage.a, lambda node: node.keeper.intake.take(parsed, token))


def test_a_relay_with_very_many_names_leaves_room_for_another_that_shares_its_token(monkeypatch):
    async def script(stage):
        for number in range(600):
            await send_as(stage, "shared", (b"flooder", b"%d" % number))
        assert (await send_as(stage, "shared", (b"honest", b"annabel"))).saved == 1
        mixed = await send_as(stage, "shared", (b"flooder", b"more"), (b"honest", b"bob"), (b"flooder", b"yet"))
        assert (mixed.saved, [each.line for each in mixed.rejected]) == (1, [1, 3])
        await stage.close()

    monkeypatch.setattr(tallies, "memory_limit", lambda: 460 << 10)
    perform(script)


def test_a_token_that_invents_relays_too_leaves_room_for_another_token(monkeypatch):
    async def script(stage):
        for turn in range(30):
            receipt = await send_as(stage, "flooder", *[(b"%d-%d" % (turn, n),) * 2 for n in range(20)])
        assert receipt.saved == 0
        assert (await send_as(stage, "own", (b"honest", b"ann"), (b"honest", b"bob"))).saved == 2
        await stage.close()

    monkeypatch.setattr(tallies, "memory_limit", lambda: 460 << 10)
    perform(script)
