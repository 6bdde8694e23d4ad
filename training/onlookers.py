"""People who react to what they see, most of them once. In a very busy room most say nothing else."""

from collections.abc import Callable

from training.stage import PERIOD_S, Stage
from training.wording import selling


def typed(stage: Stage, words: list[str], own: float) -> str:
    """With chance `own`, a person cuts the text or adds to it, and may misspell."""
    if stage.chance(own):
        words = words[: stage.rng.randint(1, len(words))] if stage.chance(0.3) else words + stage.talk(most=5)
        words = [*words[:-1], words[-1] + stage.junk()[:2]] if stage.chance(0.3) else words
    return " ".join(words)


def _onlookers(stage: Stage, room: str, most: int) -> list[str]:
    """About as many of them say nothing else as of the room's other people."""
    size, present = stage.count(5, most), stage.present[room]
    silent = min(stage.one_timers(room) * stage.rng.uniform(0.4, 1.4), 0.95)
    people = stage.newcomers(sum(stage.chance(silent) for _ in range(size)))
    if size - len(people) > len(present) // 2:
        people = people[: len(people) * len(present) // 2 // size]
    return people + stage.rng.sample(present, min(size - len(people), len(present) // 2))


def _respond(stage: Stage, room: str, most: int, text: Callable[[], str]) -> None:
    at, delay = 0.9 * stage.any_time(), stage.between(3, 60)
    again, spread = stage.rng.choice([0, 0, 0.1, 0.25, 0.6]), stage.rng.uniform(0.4, 1)
    for user in _onlookers(stage, room, most):
        said = text()
        for _ in range(1 + min(stage.about(again, 1.2), 12)):
            stage.say(at + delay * stage.rng.lognormvariate(0, spread), room, user, said)
            said = said if stage.chance(0.6) else text()


def on_screen(stage: Stage, room: str) -> None:
    """Viewers name what they see, with or without words of their own."""
    name, own = stage.subject(stage.count(1, 4), 0.7), stage.rng.uniform(0, 1.2)
    forms = [name + stage.sentence(stage.count(1, 5) - 1) for _ in range(stage.count(1, 5))]
    _respond(stage, room, 150, lambda: typed(stage, stage.rng.choice(forms), own))


def answers(stage: Stage, room: str) -> None:
    """Somebody asks, and others answer by name, in a word or two."""
    [asker], own = stage.newcomers(1), stage.rng.uniform(0, 0.7)
    stage.say(stage.any_time(), room, asker, " ".join(stage.talk()), takes_part=False)
    name = stage.rng.choice(["@{}", "@{}", "{}:", "{}"]).format(asker)
    replies = [stage.sentence(stage.count(1, 4)) for _ in range(stage.count(1, 5))]
    _respond(
        stage, room, 25, lambda: " ".join([name, *(stage.talk() if stage.chance(own) else stage.rng.choice(replies))])
    )


def welcome(stage: Stage, room: str) -> None:
    """A visitor is greeted, or somebody is congratulated."""
    name, own = [stage.rng.choice(["", "@"]) + stage.coined()], stage.rng.uniform(0, 0.5)
    forms = [stage.sentence(stage.count(1, 4)) + name for _ in range(stage.count(1, 4))]
    _respond(stage, room, 80, lambda: typed(stage, stage.rng.choice(forms), own))


def sing_along(stage: Stage, room: str) -> None:
    """Each line of a song is typed by a few. The keen ones type several, and the refrain returns."""
    rng, people, at = stage.rng, _onlookers(stage, room, 200), 0.7 * stage.any_time()
    lines = [stage.sentence(stage.count(3, 10), 0.3) for _ in range(stage.count(1, 10))]
    keenness, own = [rng.lognormvariate(0, 0.9) for _ in people], rng.uniform(0.1, 0.5)
    lines += [lines[0]] * rng.randint(0, 3)
    each = max(1, round(len(people) * stage.between(0.7, 2) / len(lines)))
    for line in rng.sample(lines, len(lines)) if people else ():
        at += stage.between(3, 30)
        for user in dict.fromkeys(rng.choices(people, keenness, k=each)):
            stage.say(at + 4 * rng.lognormvariate(0, 0.7), room, user, typed(stage, line, own))


def pleading(stage: Stage, room: str) -> None:
    """Fans ask the host for one thing all along. Most ask once, and a few again and again."""
    plea, own = stage.sentence(stage.count(2, 7), 0.3), stage.rng.uniform(0.3, 0.9)
    for user in _onlookers(stage, room, 100):
        said, at = typed(stage, plea, own), stage.any_time()
        for _ in range(1 + min(stage.about(0.6, 1.4), 20)):
            stage.say(at := (at + stage.between(3, 90)) % PERIOD_S, room, user, said)


def quoting(stage: Stage, room: str) -> None:
    """People reply to a lure or to a question, and each reply repeats it."""
    rng, [author] = stage.rng, stage.newcomers(1)
    words = stage.sentence(stage.count(6, 25), 0.3) + selling(stage) * stage.chance(0.5)
    line = " ".join(words + [stage.link()] * stage.chance(0.7))
    stage.say(stage.any_time(), room, author, line, takes_part=False)
    forms = ["> <@{0}> {1}\n\n{2}", "> {1}\n{2}", '"{1}" {2}', "{1} <- {2}", "<{0}> {1} {2}", "@{0} {1} {2}", "{2} {1}"]
    form, longest = rng.choice(forms), rng.choice([2, 4, 10])
    _respond(stage, room, 20, lambda: form.format(author, line, typed(stage, stage.talk(most=longest), 0.5)))


REACTIONS = {
    kind.__name__.replace("_", "-"): kind for kind in (on_screen, answers, welcome, sing_along, pleading, quoting)
}
