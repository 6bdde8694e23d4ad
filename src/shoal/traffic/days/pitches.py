"""What a slow campaign writes. Each kind draws its own script, and gives the text for an account and a time."""

import functools
from collections.abc import Callable
from typing import NamedTuple

from shoal.traffic.days.town import HOUR, Town


class Pitch(NamedTuple):
    """`subject` is what an onlooker would call it. Each account must post it `fewest` times for anybody to tell."""

    text: Callable[[str, float], str]
    subject: str = ""
    fewest: int = 1


def script(town: Town, low: int = 5, high: int = 18) -> str:
    return town.tongue.sentence(town.count(low, high), town.rng.uniform(0.2, 0.8))


def template(town: Town, low: int = 5, high: int = 14) -> Callable[[], str]:
    """A sentence with a choice of words in some of its places."""
    varied, most, uncommon = town.rng.uniform(0.1, 0.8), town.count(2, 5), town.rng.uniform(0.3, 0.9)
    places = [
        town.tongue.sentence(town.rng.randint(2, most) if town.chance(varied) else 1, uncommon).split()
        for _ in range(town.count(low, high))
    ]
    return lambda: " ".join(map(town.rng.choice, places))


def new_link(town: Town) -> str:
    return f"https://{town.new_host() if town.chance(0.75) else town.known_host(20)}/{town.coined(3)}"


def _setting(town: Town) -> Callable[[str], str]:
    """Puts a link or a name in free talk, in a fixed text or in a template."""
    fixed, spun = script(town, 2, 14), template(town, 3, 10)
    settings: list[Callable[[str], str]] = [town.tongue.line, lambda it: f"{fixed} {it}", lambda it: f"{spun()} {it}"]
    return town.rng.choice(settings)


def _changing(town: Town, make: Callable[[], str], low_hours: float, high_hours: float) -> Callable[[float], str]:
    life, current = town.scale(low_hours, high_hours) * HOUR, functools.cache(lambda _: make())
    return lambda at: current(at // life)


def one_link(town: Town) -> Pitch:
    link, put = new_link(town), _setting(town)
    return Pitch(lambda user, at: put(link), link)


def mirrors(town: Town) -> Pitch:
    links, put = [new_link(town) for _ in range(town.count(2, 6))], _setting(town)
    return Pitch(lambda user, at: put(town.rng.choice(links)), links[0], 4)


def one_name(town: Town) -> Pitch:
    name = town.coined()
    return Pitch(lambda user, at: town.tongue.line(name), name, town.rng.choice([1, 3, 3]))


def contact(town: Town) -> Pitch:
    """An offer with a handle or a telephone number."""
    handle, spun = (
        town.rng.choice([town.coined(3) + "77", str(town.rng.randrange(10**10, 10**11))]),
        template(town, 3, 9),
    )
    return Pitch(lambda user, at: f"{spun()} {handle}", handle)


def fixed_text(town: Town) -> Pitch:
    text, padding = script(town, 6, 30), town.rng.choice([0, 0, 1, 3])
    return Pitch(lambda user, at: " ".join([text, *(town.coined() for _ in range(padding))]))


def synonyms(town: Town) -> Pitch:
    spun = template(town, 7, 16)
    return Pitch(lambda user, at: spun(), fewest=2)


def slogan(town: Town) -> Pitch:
    words = " ".join(town.tongue.terms(town.rng.randint(2, 5)))
    return Pitch(lambda user, at: town.tongue.line(words), words, 3)


def talking_points(town: Town) -> Pitch:
    """A few ordinary words, scattered through free talk."""
    pool = town.tongue.terms(town.count(2, 8), town.count(200, 2000))
    count = town.rng.randint(2, min(4, len(pool)))
    return Pitch(lambda user, at: town.tongue.line(*town.rng.sample(pool, count)), pool[0], 4)


def burnt_domains(town: Town) -> Pitch:
    """One lure, whose domain is replaced every few hours or in each message."""
    lure, host = script(town), _changing(town, town.new_host, *town.rng.choice([(1e-4, 2e-4), (1, 12), (1, 12)]))
    return Pitch(lambda user, at: f"{lure} https://{host(at)}/go")


def referrals(town: Town) -> Pitch:
    """One site, with a page, a subdomain or a number of its own for each account or message."""
    stem, put, known = town.coined(), _setting(town), town.known_host(20)
    form = town.rng.choice(
        [f"{stem}.example/r{{}}", f"u{{}}.{stem}.example", f"{stem}{{}}.example", f"{known}/{stem}/{{}}"]
    )
    code, each_time = functools.cache(lambda _: town.rng.randrange(10**5)), town.chance(0.5)
    return Pitch(lambda user, at: put("https://" + form.format(code((user, at * each_time)))))


def tag_of_the_day(town: Town) -> Pitch:
    tag = _changing(town, town.coined, 10, 30)
    return Pitch(lambda user, at: town.tongue.line(f"#{tag(at)}"), fewest=5)


def jobs(town: Town) -> Pitch:
    """One page after another, each of which is pushed for some hours."""
    link = _changing(town, lambda: new_link(town), 3, 14)
    return Pitch(lambda user, at: town.tongue.line(link(at)), fewest=7)


def bulletins(town: Town) -> Pitch:
    text = _changing(town, lambda: script(town, 7, 20), 6, 24)
    return Pitch(lambda user, at: text(at), fewest=5)


def playbook(town: Town) -> Pitch:
    lines = [script(town, 6, 16) for _ in range(town.count(3, 20))]
    return Pitch(lambda user, at: town.rng.choice(lines), fewest=3 + len(lines) // 3)


def roles(town: Town) -> Pitch:
    """Each account keeps to one of a few scripts about the same link."""
    subject, parts = new_link(town), [template(town) for _ in range(town.count(2, 5))]
    part = functools.cache(lambda _: town.rng.choice(parts))
    return Pitch(lambda user, at: f"{part(user)()} {subject}", subject)


def foreign(town: Town) -> Pitch:
    """Sentences in a language that nobody else speaks."""
    words, subject = (
        [town.coined(3) for _ in range(town.count(8, 60))],
        town.rng.choice([town.coined(), new_link(town)]),
    )
    return Pitch(lambda user, at: " ".join([*town.rng.choices(words, k=town.count(4, 10)), subject]), subject, 2)


PITCHES = {
    kind.__name__.replace("_", "-"): kind
    for kind in (
        *(one_link, mirrors, one_name, contact, fixed_text, synonyms, slogan, talking_points),
        *(burnt_domains, referrals, tag_of_the_day, jobs, bulletins, playbook, roles, foreign),
    )
}
CHANGING = frozenset(["tag-of-the-day", "jobs", "bulletins"])
"""Only their accounts tie the parts of these together, so the accounts must last."""
