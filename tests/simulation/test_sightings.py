"""Who reported each message, from the nodes that take the lines to the sealed objects."""

import msgspec

from shoal.records.marks import mark_for
from shoal.records.parse import parse
from shoal.records.record import decode
from shoal.records.sightings import Sightings
from shoal.windows.save import tallies
from shoal.windows.seal.contents import unpack
from tests.simulation.stage import perform
from tests.simulation.world import EPOCH


def line(relay, ts, id="1", user="ann"):
    return msgspec.json.encode({"id": id, "ts": ts, "room": "#a", "user": user, "text": "hi", "relay": relay})


async def send(stage, machine, *lines):
    return await stage.on(machine, lambda node: node.keeper.intake.take(parse(b"\n".join(lines))))


async def sealed(stage):
    """Each message's id, with its sightings."""
    await stage.close()
    blobs = stage.world.promises.history.blobs
    records = [each for copy in (await stage.seal(stage.a)).copies for each in unpack(blobs[copy.digest]).messages]
    found = (Sightings.of([record]) for record in records)
    return [(decode(record).id, set(zip(*each[1:], strict=True))) for record, each in zip(records, found, strict=True)]


def test_a_message_is_sealed_once_with_every_acknowledged_sighting():
    by = [("r0", EPOCH + 1.25), ("r1", EPOCH + 1.25), ("r2", EPOCH + 0.5), (None, EPOCH + 3), ("r0", EPOCH + 4.000001)]

    async def script(stage):
        for machine, each in zip([stage.a, stage.outsider, stage.b] * 4, by * 2, strict=False):
            assert (await send(stage, machine, line(*each))).saved == 1
        assert await sealed(stage) == [("1", {(mark_for(relay), ts) for relay, ts in by})]

    perform(script)


def test_a_full_lane_acknowledges_a_sighting_that_it_has_and_not_another_relays(monkeypatch):
    async def script(stage):
        await send(stage, stage.a, line("r0", EPOCH + 1))
        for turn in range(30):
            await send(stage, stage.a, *(line("r0", EPOCH + 1, "x", f"{turn}-{n}") for n in range(20)))
        receipt = await send(stage, stage.b, line("r1", EPOCH + 1), line("r0", EPOCH + 1), line("r0", EPOCH + 2))
        assert (receipt.saved, [each.line for each in receipt.rejected]) == (1, [1, 3])
        assert [each for each in await sealed(stage) if each[0] == "1"] == [("1", {(mark_for("r0"), EPOCH + 1)})]

    monkeypatch.setattr(tallies, "memory_limit", lambda: 1 << 20)
    perform(script)
