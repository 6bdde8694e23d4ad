"""A raid that grows for five minutes, while the room's regulars quote it."""

import random

from tests.support.scripted import sighting

ROOM, PITCH = "#stage", "claim your free glimmer coins before midnight https://glimmer.example/win"
RAIDERS = [f"Raider{number:03}" for number in range(100)]
REGULARS = [f"regular{number:02}" for number in range(30)]
QUOTATIONS = "{}", "{}", "mods, they post this: {}", "> {}", "{} lol what a scam", '"{}" do not click'


def raid(start, seed=0):
    """An account joins every three seconds, and posts three times. The regulars have been talking for a minute."""
    rng, said = random.Random(seed), []
    for place, name in enumerate(RAIDERS):
        said += [(start + 3 * place + 7 * turn + rng.random(), name, PITCH) for turn in range(3)]
    for place, name in enumerate(REGULARS):
        times = start - rng.uniform(1, 55), *(start + rng.uniform(0, 300) for _ in range(2))
        said += [(ts, name, " ".join(f"word{int(3000 ** rng.random())}" for _ in range(6))) for ts in times]
        quotation, first = QUOTATIONS[place % len(QUOTATIONS)].format(PITCH), start + rng.uniform(60, 280)
        said += [(first + 7 * turn, name, quotation) for turn in range(1 + 2 * (place % 4 == 0))]
    return [sighting(f"raid{at}", round(ts, 2), name, text, ROOM) for at, (ts, name, text) in enumerate(sorted(said))]


def held_by(events):
    """The ids that a ban tool holds, which drops repeated calls."""
    held = set()
    for event in {each["id"]: each for each in events}.values():
        held = held - {*event.get("released_ids", ())} | {*event.get("banned_ids", ())}
    return held
