"""Crews that each post a text of their own, period after period."""

import xxhash

from tests.support.scripted import START, bots, chatter


def start_of(period):
    return START + 900 * period


def names_of(crew, size=12):
    return [f"{crew}{number:02}" for number in range(size)]


def posting(period, crew, text=None, size=12):
    """The first `size` of a crew's 15 accounts, in six waves at moments of its own."""
    text = text or " ".join(f"{crew}word{letter}" for letter in "abcde")
    names = {f"bot0x{number}": name for number, name in enumerate(names_of(crew, size))}
    waves = bots(1, start_of(period), seed=xxhash.xxh32_intdigest(crew.encode()))
    return [each | {"user": names[each["user"]], "text": text} for each in waves if each["user"] in names]


def publish(cluster, period, *records):
    """Returns the id of each crew in the period's result."""
    start = start_of(period)
    cluster.close_through(start)
    cluster.save([*chatter(200, start, start + 900), *(record for some in records for record in some)])
    cluster.close_through(start + 900)
    groups = cluster.latest(lambda result: result["to"] == start + 900)["groups"]
    return {group["members"][0][:-2]: group["id"] for group in groups}
