"""What a campaign's accounts write. Each kind draws its own script, and returns the words for a member and a turn."""

import functools
from collections.abc import Callable

from shoal.detector.confirm.manner import SELLING
from training.stage import Stage

Wording = Callable[[int, int], list[str]]
LOOK_ALIKES = dict(zip("aceopxy", "\u0430\u0441\u0435\u043e\u0440\u0445\u0443", strict=True))


def verbatim(stage: Stage) -> Wording:
    text = stage.sentence(stage.count(4, stage.rng.choice([28, 28, 70])), coined=stage.rng.uniform(0, 0.6))
    return lambda member, turn: text


def slogans(stage: Stage) -> Wording:
    name = stage.subject(stage.rng.randint(0, 2), coined=0.9)
    texts = [stage.sentence(stage.count(4, 16)) + name for _ in range(stage.count(2, 8))]
    return lambda member, turn: stage.rng.choice(texts)


def spun(stage: Stage) -> Wording:
    """One sentence, with a choice of words in many of its places."""
    varied, most = stage.rng.uniform(0.3, 1), stage.count(2, 7)
    places = [
        stage.sentence(stage.rng.randint(2, most) if stage.chance(varied) else 1) for _ in range(stage.count(6, 20))
    ]
    name = stage.subject(stage.rng.randint(0, 1), coined=1)
    return lambda member, turn: [stage.rng.choice(words) for words in places] + name


def clauses(stage: Stage) -> Wording:
    """An opening, a claim and a close, each from a list, around one name."""
    lists = [
        [stage.sentence(stage.count(2, 8)) for _ in range(stage.count(3, 14))] for _ in range(stage.rng.randint(2, 4))
    ]
    name = stage.subject(stage.rng.randint(1, 2), coined=0.9)
    return lambda member, turn: [word for each in lists for word in stage.rng.choice(each)] + name


def _from_pool(stage: Stage, pool: Callable[[int], list[str]], says: int) -> Wording:
    filler = stage.rng.choice([0, 2, 4, 4, 8, 40])
    return lambda member, turn: stage.rng.sample(pool(turn), says) + stage.talk(most=filler)


def keywords(stage: Stage) -> Wording:
    pool = stage.subject(stage.count(3, 16), coined=stage.rng.choice([0.3, 1, 1]))
    return _from_pool(stage, lambda _: pool, stage.rng.randint(1, min(5, len(pool))))


def ordinary_words(stage: Stage) -> Wording:
    rank = stage.count(60, 1500)
    pool = [stage.word(rank, 3 * rank) for _ in range(stage.count(5, 10))]
    return _from_pool(stage, lambda _: pool, stage.rng.randint(3, 5))


def rotating(stage: Stage) -> Wording:
    """New keywords, or a whole new text, in each turn."""
    if stage.chance(0.5):
        text = functools.cache(lambda _: stage.sentence(stage.count(5, 16), coined=0.4))
        return lambda member, turn: text(turn)
    size = stage.count(1, 8)
    return _from_pool(stage, functools.cache(lambda _: stage.subject(size, 1)), stage.rng.randint(-(-size // 2), size))


def name_drop(stage: Stage) -> Wording:
    """Free sentences on one subject, each of which names the same thing."""
    name, subject = stage.subject(stage.rng.choice([1, 1, 2]), coined=1), stage.subject(stage.count(5, 40), coined=0.05)
    share = stage.rng.choice([0, 0.15, 0.3, 0.5])
    return lambda member, turn: stage.talk(subject, share) + stage.talk(subject, share, most=4) + name


def padded(stage: Stage) -> Wording:
    """A fixed core among random words, strings or the names of people present."""
    core, most = [*stage.sentence(stage.count(1, 10) - 1), stage.coined()], stage.count(6, 30)
    pad = stage.rng.choice([stage.junk, lambda: stage.word(300), lambda: stage.any_line().user])
    return lambda member, turn: core + [pad() for _ in range(stage.rng.randint(most // 3, most))]


def short(stage: Stage) -> Wording:
    """A word or three, perhaps many times over."""
    text, most = stage.subject(stage.rng.randint(1, 3), coined=0.7), stage.rng.choice([1, 1, 6])
    return lambda member, turn: text * stage.rng.randint(1, most)


def bare_link(stage: Stage) -> Wording:
    link = stage.link()
    return lambda member, turn: [link]


def roles(stage: Stage) -> Wording:
    """Some ask, some recommend and some agree, all about one name."""
    name = stage.subject(1, coined=1)
    parts = [stage.rng.choice([verbatim, spun, slogans])(stage) for _ in range(stage.rng.randint(2, 4))]
    return lambda member, turn: parts[member % len(parts)](member, turn) + name


def parrot(stage: Stage) -> Wording:
    """Somebody's own line, whose author is innocent."""
    text = max((stage.any_line().text.split()[:30] for _ in range(3)), key=len)
    return lambda member, turn: text


def recital(stage: Stage) -> Wording:
    """The lines of one script, in order."""
    lines = [stage.sentence(stage.count(5, 20), coined=0.25) for _ in range(stage.count(2, 6))]
    return lambda member, turn: lines[turn % len(lines)]


def playbook(stage: Stage) -> Wording:
    """Many lines with nothing in common. Each account picks some, or goes on from a place of its own."""
    coined, longest = stage.rng.uniform(0, 0.3), stage.count(8, 24)
    lines = [stage.sentence(stage.count(5, longest), coined) for _ in range(stage.count(5, 30))]
    if stage.chance(0.6):
        return lambda member, turn: stage.rng.choice(lines)
    return lambda member, turn: lines[(member + turn) % len(lines)]


def unrelated(stage: Stage) -> Wording:
    return lambda member, turn: stage.talk()


WORDINGS = {
    kind.__name__.replace("_", "-"): kind
    for kind in (
        verbatim,
        slogans,
        spun,
        clauses,
        keywords,
        ordinary_words,
        rotating,
        name_drop,
        padded,
        short,
        bare_link,
        roles,
        parrot,
        recital,
        playbook,
        unrelated,
    )
}


def selling(stage: Stage) -> list[str]:
    return stage.rng.sample(sorted(SELLING), stage.rng.randint(2, 3))


def dressed(stage: Stage, wording: Wording, linked: bool, sells: bool) -> Callable[[str, int, int], str]:
    """The text for an account's name, its number and a turn, with what spammers add to get past filters."""
    links = [stage.link() for _ in range(stage.rng.choice([1, 1, 1, 1, 4]))]
    own_link, link_share = stage.chance(0.15), stage.rng.choice([1, 1, 1, 0.5])
    suffix, addressed, signed, commanding = (stage.chance(p) for p in (0.2, 0.12, 0.04 * linked, 0.01))
    dropped = stage.rng.choice([0, 0, 0, 0, 0.05, 0.15])
    disguised = stage.rng.uniform(0.03, 0.4) * stage.chance(0.1)
    target = [stage.rng.choice(["@{}", "@{}", "<@{}>"]).format(stage.any_line().user)] * stage.chance(0.08)
    shortener = stage.rng.choice(["short", stage.coined(), stage.coined()])
    pitch, shuffled, quoting = selling(stage) * sells, stage.chance(0.06), stage.chance(0.02)

    def text(user: str, member: int, turn: int) -> str:
        words = wording(member, turn) + pitch
        words = stage.rng.sample(words, len(words)) if shuffled else words
        words = [word for word in words if not stage.chance(dropped)] or words
        if disguised:
            words = ["".join(LOOK_ALIKES.get(c, c) if stage.chance(disguised) else c for c in word) for word in words]
        if linked and stage.chance(link_share):
            words = [*words, f"https://{shortener}.example/{stage.junk()}" if own_link else stage.rng.choice(links)]
        before = [f"> {stage.junk()}\n"] * quoting + [f"{stage.any_line().user}:"] * addressed + target
        return "!" * commanding + " ".join(before + words + [user] * signed + [stage.junk()] * suffix)

    return text
