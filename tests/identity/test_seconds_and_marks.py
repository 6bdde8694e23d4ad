"""Some readers drop a second's later copies before counting and some do not, so all must count alike."""

import random

from shoal.collectives.team import Team
from shoal.identity.clocks import WrongClock
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.records.seconds import first_in_each_second
from shoal.records.table import Table
from tests.identity.test_marks import FAST, SLOW, saved
from tests.identity.test_people import LONG, QUESTION, rows
from tests.support.scripted import sighting

CLOCKS = SLOW, FAST, WrongClock("laggy", 3, 120, alters=True)
RELAYS = "right", "other", *(each.relay for each in CLOCKS)
TIMES = [second + fraction for second in (110, 150, 190) for fraction in (0.1, 0.4, 0.7)]


def test_the_marks_of_a_seconds_later_copies_change_no_count():
    def count(blob):
        return rows([counted([Table.of_blob(blob)], (), QUESTION, 1000, Team.solo(), Nearby(100, 300, clocks=clocks))])

    draw = random.Random(0)
    for _ in range(400):
        clocks = tuple(draw.sample(CLOCKS, draw.randint(1, 3)))
        lines = [
            sighting("m", draw.choice(TIMES), "b", draw.choice([LONG, LONG[:19]]), relay=draw.choice(RELAYS))
            for _ in range(draw.randint(3, 7))
        ]
        blob = blobs.ordered(saved(lines))
        assert count(blob) == count(first_in_each_second(blob)), (lines, clocks)
