"""A slow campaign is any conduct with any pitch, and the innocent people who react to it."""

from collections.abc import Callable

from shoal.traffic.days.conducts import CONDUCTS
from shoal.traffic.days.pitches import CHANGING, PITCHES, Pitch, new_link, script, template
from shoal.traffic.days.town import Saying, Sitting, Town


def campaign(town: Town) -> None:
    """Writes one campaign of a random kind, or two that could be taken for one."""
    conduct = town.rng.choices(list(CONDUCTS), [each.often for each in CONDUCTS.values()])[0]
    if conduct in ("drip", "sleepers") and town.chance(0.25):
        town.rng.choice([_one_kit, _common_words, _duets])(town, conduct)
        return
    kind = town.rng.choice([each for each in PITCHES if CONDUCTS[conduct].last or each not in CHANGING])
    write_campaign(town, conduct, kind, PITCHES[kind](town))


def write_campaign(town: Town, conduct: str, kind: str, pitch: Pitch) -> None:
    turns = CONDUCTS[conduct].turns(town, pitch.fewest)
    sayings = [turn._replace(text=turn.text + pitch.text(turn.user, turn.at)) for turn in turns]
    if (sayings := town.write(True, (conduct, kind), sayings).sayings) and town.chance(0.5):
        _onlookers(town, sayings, pitch.subject)


def _one_kit(town: Town, conduct: str) -> None:
    """Two crews have bought one script, and each puts its own site in it."""
    spun = template(town, 4, 12)
    for link in (f"https://{town.new_host()}" for _ in range(2)):
        write_campaign(town, conduct, "one-kit", _ending(spun, link))


def _common_words(town: Town, conduct: str) -> None:
    """Two crews write in a language that nobody else speaks, and so share a few of its common words."""
    common = [town.coined(2) for _ in range(town.rng.randint(1, 3))]
    for own in ([town.coined(3) for _ in range(town.count(6, 12))] for _ in range(2)):
        text = " ".join(town.rng.sample(own + common, len(own + common)))
        write_campaign(town, conduct, "common-words", _ending(text.strip, new_link(town) * town.chance(0.5)))


def _ending(opening: Callable[[], str], link: str) -> Pitch:
    return Pitch(lambda user, at: f"{opening()} {link}", link, 3)


def _duets(town: Town, conduct: str) -> None:
    """One account asks, and another answers with the advert. They may swap parts."""
    question, answer, subject = template(town), script(town, 3, 10), town.rng.choice([town.coined(), new_link(town)])
    asked = [turn._replace(text=question()) for turn in CONDUCTS[conduct].turns(town, 3)]
    others = [town.person(town.plan.pace / 4).name for _ in range(town.count(5, 12))]
    sellers = town.rng.choice([others, sorted({each.user for each in asked})])
    answers = [
        Saying(at + town.scale(20, 500), town.rng.choice(sellers), room, f"@{user} {answer} {subject}")
        for at, user, room, _ in asked
    ]
    town.write(True, (conduct, "duets"), asked + answers)


def _onlookers(town: Town, sayings: list[Saying], subject: str) -> None:
    """Regulars ask about its subject in their own rooms, or quote it where they saw it."""
    in_talk, quoting = town.rng.random(), town.rng.choice([0, 0.3, 1]) if subject else 1
    for person in town.some_regulars(2, max(3, min(40, len({(each.user, each.room) for each in sayings}) // 4))):
        for _ in range(1 + town.chance(0.12)):
            if not town.chance(quoting):
                at, room = town.at_home(person, in_talk)
                town.asides.append(Saying(at, person.name, room, town.tongue.line(subject)))
            elif seen := [each for each in sayings if each.room in person.homes]:
                at, user, room, text = town.rng.choice(seen)
                quote = town.tongue.line(subject if subject and town.chance(0.6) else text)
                town.asides.append(Saying(at + town.scale(10, 300), person.name, room, f"{user}: {quote}"))
                person.sittings += [Sitting(at - 100, room, town.count(1, 10))] * town.chance(max(0.5, in_talk))
