"""A siege on the replay clock: one botnet, whose accounts have all been renamed, posts in every period of a day."""

import time
from typing import NamedTuple

from tests.support.scripted import START, chatter, sighting

PERIOD_S, PERIODS_A_DAY = 900, 96
WAVES = 3
BATCH = 10_000
PITCH = "claim your free coins now at https://coins.example/win"


class Period(NamedTuple):
    result: dict
    acknowledged_s: list[float]
    lag_s: float


def besiege(cluster, bots, periods=PERIODS_A_DAY, users=100):
    """Yields each period once its result has come, has been counted exactly, and has the whole botnet as a group."""
    names = {f"first{bot}" for bot in range(bots)}
    cluster.save({"ts": START, "user": f"bot{bot}", "same_as": f"first{bot}"} for bot in range(bots))
    for start in range(START, START + periods * PERIOD_S, PERIOD_S):
        end, acknowledged_s = start + PERIOD_S, []
        records = [*chatter(users, start, end, seed=start), *_waves(start, bots)]
        for first in range(0, len(records), BATCH):
            began = time.monotonic()
            assert not cluster.save(records[first : first + BATCH])["rejected"]
            acknowledged_s.append(time.monotonic() - began)
        began = time.monotonic()
        cluster.close_through(end)
        result = cluster.latest(lambda result: result["to"] == end)  # noqa: B023
        assert (result["failure"], result["messages"]) == (None, len(records)), f"the period that ends at {end}"
        assert names in [set(group["members"]) for group in result["groups"]], f"the period that ends at {end}"
        yield Period(result, acknowledged_s, time.monotonic() - began)


def _waves(start, bots):
    for wave in range(WAVES):
        for bot in range(bots):
            ts = start + 100 + 300 * wave + bot % 20
            yield sighting(f"{start}-{wave}-{bot}", ts, f"bot{bot}", PITCH, f"#room{(bot + wave) % 20}")
