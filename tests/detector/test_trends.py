"""When a new word is on everybody's lips, some people say it twice by chance. They are no group."""

import random

import pytest

from shoal.records.parse import parse
from shoal.records.table import Table
from tests.support.chat import START, central
from tests.support.cluster import json_lines
from tests.support.scripted import sighting

USERS, ROOMS, TRENDS = 8000, 40, ("badifike", "susibamu", "mupesege", "tatepuzi", "bemefise")


def trending(seed):
    draw, said = random.Random(seed), []
    for user in (int(USERS * draw.random() ** 1.5) for _ in range(7000)):
        said.append(
            (user, user % ROOMS, " ".join(f"w{int(3000 ** draw.random())}" for _ in range(draw.randint(3, 12))))
        )
    for _ in range(3000):
        text = f"w{draw.randrange(99)} w{draw.randrange(999)} {draw.choice(TRENDS)}"
        said.append((draw.randrange(USERS), draw.randrange(ROOMS), text))
    return [
        sighting(f"m{number}", START + draw.uniform(0, 899), f"u{user}", text, f"#r{room}")
        for number, (user, room, text) in enumerate(said)
    ]


@pytest.mark.parametrize("draw", range(6))
def test_those_who_repeat_a_trend_in_short_lines_are_not_reported(draw):
    assert central(Table.of_blob(parse(json_lines(trending(draw)).encode()).blob)).groups == []
