"""Chat among people who have nothing to do with each other, with crews of spammers written into it.

Everybody draws their words and times independently, so whoever of them is in a group is a bystander. A seed decides the
vocabulary, the rooms, how people come and go, and what the crews do. Half of the scenes are in a language that no list
of words knows.
"""

import codecs
import itertools
from dataclasses import dataclass

import numpy as np

from shoal.records.question import Question
from shoal.records.record import Message, encode
from shoal.records.table import Table
from shoal.traffic.scenario import DEFAULT_START as START

COMMONEST = """i the to a it and you is that in of for have on with not but my can do this if be what so are just your
    or at we an like from as there no me how get all one now up out will about here when""".split()  # noqa: SIM905
EVERYDAY = """new today free join live week day home every first best only come get make work money group send open help
    look people time good more our us before win take fast""".split()  # noqa: SIM905
ADVERTS = (
    "Get free {name} skins for a week, only at {link}",
    "Join our {name} group today and make money from home {link}",
    "The {name} giveaway is live now, be first with your ticket at {link}",
    "Fast loans with no checks, come to {link} before we close",
    "Best prices on {name} every day, look at {link} and win",
    "{name} is the best and you all have to try it now",
    "we are {name} and this is our room now so get out",
)
DAY_S = 86_400


@dataclass(frozen=True)
class Scene:
    table: Table
    question: Question
    crews: list[set[str]]

    def bystanders_in(self, groups):
        guilty = set().union(*self.crews)
        return sorted({member for group in groups for member in group.members} - guilty)


def scene(seed, messages, seconds, crews=0, flood=0, gathering=None, roaming=False):
    """`messages` are ordinary. The `crews` are small, and a further one sends `flood` times that many.

    In a `gathering` of so many seconds, each of 20 people sends so many ordinary messages. It happens 12 times.
    They keep to their own rooms, unless they are `roaming`.
    """
    random = np.random.default_rng([seed, messages, seconds])
    rooms = int(random.choice([1, 5, 40, 40 + messages // 200]))
    lines = _ordinary(random, messages, seconds, rooms)
    waves = random.integers(1, 5, crews + 1).tolist()
    sizes = random.integers(8, 30, crews).tolist() + [int(flood * messages) // waves[-1]] * bool(flood)
    members = [[f"crew{number}x{at}" for at in range(size)] for number, size in enumerate(sizes)]
    for crew, count, advert in zip(members, waves[-len(sizes) :], random.permutation(ADVERTS), strict=False):
        name = _coined(random, 1)[0]
        text = advert.format(name=name, link=f"https://{name}.example/go")
        lines += _spam(random, crew, text, count, seconds, rooms)
    if gathering:
        members.append([f"gatherer{at}" for at in range(20)])
        said = _gatherings(random, members[-1], *gathering, seconds, lines[:messages])
        lines += [(at, user, random.integers(40) if roaming else room, text) for at, user, room, text in said]
    if random.random() < 0.5:
        lines = [(second, user, room, _foreign(text)) for second, user, room, text in lines]
    return Scene(_table(lines, seconds), Question(START, START + seconds), list(map(set, members)))


def flooded(seed, kind, share, seconds, lasting, posts, messages=2000):
    """Ordinary `messages`, and a flood that is this `share` of all and lasts that share of the time.

    Each of its accounts sends so many `posts`, whose words the `kind` names.
    """
    random = np.random.default_rng([seed, seconds, posts])
    lines, pool = _ordinary(random, messages, seconds, 40), _coined(random, 30)
    names, talk = [line[1] for line in lines], " ".join(line[3] for line in lines).split()

    def some(words, count):
        return [words[at] for at in random.choice(len(words), count, replace=False)]

    text = {
        "four of eight": lambda: some(pool[:8], 4),
        "five of thirty": lambda: some(pool, 5),
        "everyday": lambda: some(EVERYDAY[:8], 5),
        "padded": lambda: some(pool[:8], 4) + some(talk, 4),
        "some of ten": lambda: some(pool[:10], random.integers(3, 8)) + _coined(random, random.integers(1, 6)),
        "with repeats": lambda: [*random.choice(pool[:8], 5), *some(talk, random.integers(1, 6))],
        "mentions": lambda: ["@" + some(names, 1)[0], *some(pool[:8], 4)],
        "two words": lambda: pool[:2],
        "link": lambda: [*some(talk, 7), f"https://{pool[0]}.example/go"],
    }[kind]
    crew = [f"flooder{at}" for at in range(int(messages * share / (1 - share) / posts))]
    times = (seconds - 0.01) * (random.uniform(0, 1 - lasting) + random.uniform(0, lasting, len(crew) * posts))
    lines += [(at, user, random.integers(40), " ".join(text())) for at, user in zip(times, itertools.cycle(crew))]
    return Scene(_table(lines, seconds), Question(START, START + seconds), [set(crew)])


def bilingual(seed, messages=300, seconds=10, spread=0.9):
    """So short a range that everybody speaks once. Half of them use another language, which is rich in small words."""
    random, small = np.random.default_rng(seed), ["de", "la", "que", "el", "en", "y"]

    def translated(text):
        return " ".join(random.choice(small) if random.random() < 0.5 else _foreign(word) for word in text.split())

    talk, lengths = " ".join(_texts(random, messages)).split(), 1 + random.lognormal(1.9, spread, messages).astype(int)
    texts = [" ".join(random.choice(talk, length)) for length in lengths]
    said = enumerate(zip(random.uniform(0, seconds, messages), texts, strict=True))
    lines = [(at, f"person{n}", n % 40, translated(text) if n % 2 else text) for n, (at, text) in said]
    return Scene(_table(lines, seconds), Question(START, START + seconds), [])


def _table(lines, seconds):
    return Table.of(
        [
            encode(Message(user, str(at), START + round(float(second), 3), f"#room{room}", text))
            for at, (second, user, room, text) in enumerate(lines)
            if 0 <= second < seconds - 0.001
        ]
    )


def _foreign(text):
    return " ".join(word if "//" in word else codecs.encode(word, "rot13") + "o" for word in text.split())


def _coined(random, count):
    return ["".join(letters) for letters in random.choice(list("bcdfghklmnprstvaeiou"), (count, 7))]


def _ordinary(random, messages, seconds, rooms):
    people = max(30, int(messages / random.choice([3, 6, 20])))
    user = random.choice(people, messages, p=_shares(random.lognormal(0, random.choice([0.3, 1.2]), people)))
    home = random.choice(rooms, people, p=_shares(1 / np.arange(1, rooms + 1)))
    times = _times(random, user, people, seconds)
    names = [f"person{one}" for one in user.tolist()]
    if random.random() < 0.25:  # everybody comes back under a new name, as after a netsplit
        cut = random.uniform(0.25, 0.75) * seconds
        names = [name + "_" * (second > cut) for name, second in zip(names, times.tolist(), strict=True)]
    return list(zip(times.tolist(), names, home[user].tolist(), _texts(random, messages), strict=True))


def _times(random, user, people, seconds):
    """At any time, or in a few spells each. Spells follow the time of day."""
    if random.random() < 0.3:
        return random.uniform(0, seconds, len(user))
    spells = 1 + np.bincount(user, minlength=people) // random.choice([6, 15, 40])
    hours = np.arange(0, seconds, 60)
    starts = random.choice(hours, spells.sum(), p=_shares(1.2 + np.sin(2 * np.pi * hours / DAY_S)))
    starts = starts + random.uniform(0, 60, len(starts))
    lengths = random.lognormal(np.log(random.choice([90, 240, 600])), 0.6, len(starts))
    spell = (np.cumsum(spells) - spells)[user] + random.integers(spells[user])
    return (starts[spell] + random.random(len(user)) * lengths[spell]) % seconds


def _texts(random, messages):
    """The adverts' ordinary words are spread over the first few hundred ranks."""
    words = _coined(random, int(random.choice([3000, 30_000])))
    for word in EVERYDAY:
        words.insert(int(random.integers(400)), word)
    words = np.array(COMMONEST + words, object)
    lengths = 1 + random.lognormal(1.9, random.choice([0.4, 0.9]), messages).astype(int).clip(max=80)
    weights = np.arange(random.choice([1, 3]), len(words) + 3)[: len(words)] ** -random.uniform(1, 1.15)
    said = random.choice(words, lengths.sum(), p=_shares(weights)).tolist()
    ends = np.cumsum(lengths).tolist()
    return [" ".join(said[end - length : end]) for end, length in zip(ends, lengths.tolist(), strict=True)]


def _spam(random, crew, text, waves, seconds, rooms):
    """The range's edge may cut a wave, or leave it out."""
    gap, spread = random.choice([60, 120, 280]), random.choice([3, 20, 60])
    starts = random.uniform(-gap * (waves - 1) / 2, seconds - gap * (waves - 1) / 2 - spread) + gap * np.arange(waves)
    times = (starts[:, None] + random.uniform(0, spread, (waves, len(crew)))).ravel().tolist()
    where = random.integers(rooms, size=len(times)).tolist()
    texts = [f"{text} {pad}" for pad in _coined(random, len(times))] if random.random() < 0.3 else [text] * len(times)
    return list(zip(times, crew * waves, where, texts, strict=True))


def _gatherings(random, people, within_s, messages, seconds, ordinary):
    starts = (np.arange(12) + random.uniform(0, 0.5, 12)) * seconds / 12
    times = (starts[:, None] + random.uniform(0, within_s, (12, len(people) * messages))).ravel().tolist()
    home, words = [line[2] for line in ordinary[: len(people)]], " ".join(line[3] for line in ordinary).split()
    texts = [" ".join(said) for said in random.choice(words, (len(times), 7))]
    return list(zip(times, itertools.cycle(people), itertools.cycle(home), texts, strict=False))


def _shares(weights):
    return weights / weights.sum()
