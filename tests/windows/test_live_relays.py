import json

import pytest

from shoal.records.parse import parse
from shoal.windows.save.live import LIVE_S, MANY_RELAYS, LiveRelays

NOW = 1_767_225_600.0


def request(*relays, age_s=0.5):
    lines = [{"id": "1", "ts": NOW - age_s, "room": "", "user": "u", "text": "", "relay": relay} for relay in relays]
    return parse("\n".join(map(json.dumps, lines)).encode())


def test_relays_are_many_only_while_enough_of_them_go_on_sending():
    now = NOW
    live = LiveRelays(lambda: now)
    for number in range(3 * MANY_RELAYS):
        assert live.are_many == (number >= MANY_RELAYS)
        live.note(request(f"r{number}"))
    now += LIVE_S
    live.note(request("r0", age_s=-LIVE_S))
    assert not live.are_many


@pytest.mark.parametrize(
    "nth",
    [
        lambda n: request(f"r{n}", age_s=60),
        lambda n: request(f"r{n}", "another"),
        lambda n: request(f"r{n % (MANY_RELAYS - 1)}"),
        lambda n: request(None),
        lambda n: request(),
    ],
    ids=["old", "mixed", "few", "unnamed", "empty"],
)
def test_a_loader_is_not_taken_for_many_relays(nth):
    live = LiveRelays(lambda: NOW)
    for number in range(3 * MANY_RELAYS):
        live.note(nth(number))
    assert not live.are_many
