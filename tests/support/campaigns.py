"""Hours of idle chat, with crews that drop a link too seldom for any period to show them."""

import random

from tests.support.cluster import wait_for
from tests.support.scripted import START, sighting

HOUR = 3_600
ROOMS = 40
SETTINGS = {"clock": START, "window_s": 900, "every_s": HOUR, "horizon_s": HOUR, "retain_s": 96 * HOUR}


def at(hour):
    return START + hour * HOUR


def crew_of(name, size=12):
    return [f"{name}{number:02}" for number in range(size)]


def locals_in(hour, users=300):
    """A third of them chat in each hour, each in a room of their own."""
    rng = random.Random(hour)
    return [
        sighting(
            f"c{hour}-{user}-{turn}",
            at(hour) + 11 * user + 40 * turn,
            f"user{user}",
            " ".join(f"word{int(3000 ** rng.random())}" for _ in range(8)),
            f"#room{user % ROOMS}",
            f"r{user % 3}",
        )
        for user in rng.sample(range(users), users // 3)
        for turn in range(4)
    ]


def line_of(name):
    return f"{name}coin {name}bonus {name}club {name}today https://{name}-prizes.example/win"


def drops_in(hour, name, members=None):
    """Each member drops the crew's line once, in any room. They take the hours in turn, three in each."""
    rng, text = random.Random(f"{name} {hour}"), line_of(name)
    return [
        sighting(f"d{hour}-{user}", at(hour) + rng.randrange(60, 3500), user, text, f"#room{rng.randrange(ROOMS)}")
        for user in (members or crew_of(name)[hour % 4 :: 4])
    ]


def chat(hours, *crews):
    return [
        each for hour in hours for some in (locals_in(hour), *(drops_in(hour, it) for it in crews)) for each in some
    ]


def feed(cluster, hours, *crews, more=()):
    for hour in hours:
        cluster.close_through(at(hour))
        own = [each for each in more if at(hour) <= each["ts"] < at(hour + 1)]
        assert not cluster.save([*chat([hour], *crews), *own])["rejected"]
    cluster.close_through(at(hours.stop))


def play(cluster, hours, *crews, more=()):
    """Feeds the hours on the replay clock, and returns the long result that ends with them."""
    feed(cluster, hours, *crews, more=more)
    return long_result(cluster, lambda result: result["to"] == at(hours.stop))


def long_result(cluster, matching=lambda result: True, node="n0"):
    def look():
        answer = cluster.call("GET", "/v1/results/long", node=node)
        assert answer.status in (200, 404, 503), answer.body
        return answer.status == 200 and matching(answer.json()) and answer.json()

    return wait_for(look, "a long result")
