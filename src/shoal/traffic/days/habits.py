"""Innocent habits: things that many people say alike over days, with nobody directing them."""

from collections.abc import Callable, Iterable, Iterator

from shoal.traffic.days.pitches import new_link, script, template
from shoal.traffic.days.town import DAY, HOUR, MINUTE, Saying, Sitting, Town, Townsperson

Sayings = Iterator[Saying]
Text = Callable[[], str]


def _own_rooms(town: Town, most: int = 1) -> list[str]:
    """A community's rooms, which may be ones that others use too."""
    make = town.new_room if town.chance(0.6) else town.any_room
    return [make() for _ in range(town.rng.randint(1, most))]


def _daily(town: Town, people: list[Townsperson], room: str, length: float, most: int, text: Text) -> Sayings:
    turnout = town.rng.uniform(0.5, 0.95)
    for start in range(town.rng.randrange(20 * HOUR), int(town.span), DAY):
        for person in (each for each in people if town.chance(turnout)):
            for _ in range(town.rng.randint(1, most)):
                yield Saying(start + town.rng.uniform(0, length), person.name, room, text())


def _at_home(
    town: Town, people: Iterable[Townsperson], more: float, in_talk: float, text: Text, hours: float = 0
) -> Sayings:
    """Each says it once, and on average `more` times again, perhaps all within some hours."""
    since = town.any_time(hours * HOUR) if hours else 0
    for person in people:
        for _ in range(1 + int(town.rng.expovariate(1) * more + town.rng.random())):
            at, room = town.at_home(person, in_talk, since, hours * HOUR)
            yield Saying(at, person.name, room, text())


def _callers(town: Town, rooms: list[str], more: float, talk: float, text: Text, hours: float = 0) -> Sayings:
    """People from all over come to the rooms for one purpose. With the chance `talk`, they say more there."""
    length, new = hours * HOUR or town.span, town.rng.choice([0, 0.3, 1])
    since = town.any_time(length)
    for regular in town.some_regulars(15, 160):
        times = [since + town.rng.uniform(0, length) for _ in range(1 + int(town.rng.expovariate(1) * more + 0.5))]
        person = town.person(town.plan.pace / 3, min(times), max(times) + 4 * HOUR) if town.chance(new) else regular
        for at, room in ((each, town.rng.choice(rooms)) for each in times):
            person.sittings += [Sitting(at + town.scale(20, 300), room, town.count(1, 8))] * town.chance(talk)
            yield Saying(at, person.name, room, text())


def check_ins(town: Town) -> Sayings:
    """A team reports each day in a set form."""
    rooms, form, link = _own_rooms(town), template(town, 3, 8), new_link(town) * town.chance(0.2)
    people, length = town.some_regulars(5, 25, rooms), town.scale(10, 120) * MINUTE
    return _daily(town, people, rooms[0], length, 1, lambda: f"{form()} {town.tongue.line(link)}")


def room_ritual(town: Town) -> Sayings:
    rooms, word, form = _own_rooms(town), town.coined(), template(town, 1, 4)
    people, length = town.some_regulars(8, 70, rooms), town.scale(0.5, 12) * HOUR
    return _daily(town, people, rooms[0], length, town.count(1, 2), lambda: f"{form()} {word * town.chance(0.7)}")


def lessons(town: Town) -> Sayings:
    rooms, terms = _own_rooms(town), [*town.tongue.terms(3), new_link(town), script(town, 2, 4)]
    people = town.some_regulars(10, 50, rooms)
    return _daily(town, people, rooms[0], HOUR, town.count(2, 7), lambda: town.tongue.line(town.rng.choice(terms)))


def live_show(town: Town) -> Sayings:
    """Its viewers cheer in its own emotes, and some speak nowhere else."""
    room, emotes = (
        town.new_room(),
        [town.coined() for _ in range(town.count(2, 10))] + [script(town)] * town.chance(0.4),
    )
    people = town.some_regulars(20, 150, [room] * town.chance(0.7)) + [town.person(0) for _ in range(town.count(1, 80))]

    def cheer() -> str:
        return " ".join(town.rng.choices(emotes, k=town.count(1, 3))) if town.chance(0.65) else town.tongue.line()

    return _daily(town, people, room, town.scale(1, 4) * HOUR, town.count(3, 12), cheer)


def catchphrase(town: Town) -> Sayings:
    words, alone = f"{script(town, 1, 7)} {town.coined() * town.chance(0.7)}", town.rng.random()
    people, more, in_talk = town.some_regulars(20, 350), town.scale(0.1, 1.3), town.rng.uniform(0.7, 1)
    hours = town.scale(10, 72)
    return _at_home(
        town, people, more, in_talk, lambda: words if town.chance(alone) else town.tongue.line(words), hours
    )


def chain_letter(town: Town) -> Sayings:
    """A joke or an appeal that regulars paste once."""
    text = f"{script(town, 8, 30)} {new_link(town) * town.chance(0.4)}"
    return _at_home(town, town.some_regulars(12, 200), 0.15, town.rng.uniform(0.6, 1), text.strip, town.scale(5, 60))


def news(town: Town) -> Sayings:
    terms = [new_link(town), town.coined(), script(town, 2, 8)]
    terms, people = town.rng.sample(terms, town.rng.randint(1, 3)), town.some_regulars(15, 300)
    more, in_talk, hours = town.scale(0.02, 0.5), town.rng.choice([0.2, 0.5, 0.9, 1, 1]), town.scale(1, 30)
    return _at_home(town, people, more, in_talk, lambda: town.tongue.line(town.rng.choice(terms)), hours)


def season_greetings(town: Town) -> Sayings:
    form, people = template(town, 2, 5), town.some_regulars(30, 300)
    return _at_home(town, people, town.scale(0.1, 0.8), town.rng.random(), form, town.scale(3, 30))


def puzzle_scores(town: Town) -> Sayings:
    """Players paste each day's result where they usually chat."""
    game, in_talk = f"{town.coined()} {script(town, 1, 4)}", town.rng.choice([0, 0.5, 1, 1])
    link, loyal = new_link(town) * (in_talk > 0 and town.chance(0.4)), town.chance(0.5)
    for person in town.some_regulars(15, 150):
        for day in (each for each in range(int(town.plan.days + 1)) if town.chance(0.65)):
            at, room = town.at_home(person, in_talk, day * DAY, DAY)
            room = person.homes[0] if loyal and not in_talk else room
            yield Saying(at, person.name, room, f"{game} {1200 + day} {town.rng.randint(1, 6)}/6 {link}")


def client_notices(town: Town) -> Sayings:
    """A chat program announces that its user is away, or what they are listening to."""
    form, free, share = script(town, 3, 9), town.rng.choice([0, 0, 3]), town.scale(0.2, 0.9)
    delay = town.rng.choice([1, 3, 8, 15]) * MINUTE
    for person in town.some_regulars(8, 70):
        for at, room, lines in (each for each in person.sittings[:30] if town.chance(share)):
            yield Saying(at + 60 * lines + delay, person.name, room, " ".join([form, *town.tongue.terms(free)]))


def signatures(town: Town) -> Sayings:
    """An app signs everything that its users send."""
    signature = f"{script(town, 2, 4)} {town.coined()}"
    for person in [town.person(town.plan.pace * town.scale(0.05, 0.4)) for _ in range(town.count(6, 30))]:
        sittings, person.sittings = person.sittings[:12], []
        for at, room, lines in sittings:
            for line in range(min(lines, 10)):
                yield Saying(at + 50 * line, person.name, room, f"{town.tongue.line()} {signature}")


def canned_answers(town: Town) -> Sayings:
    """Helpers or moderators give the same few answers in the rooms that they look after."""
    rooms, linked = _own_rooms(town, 8), town.rng.choice([0, 1, 1])
    answers = [(template(town, 2, 10), new_link(town) * linked) for _ in range(town.count(1, 3))]
    staff, in_talk = town.some_regulars(5, 20, rooms), town.rng.choice([0, 0.3, 0.7])
    for at in (town.any_time() for _ in range(town.count(30, 200))):
        room, person, (form, link) = town.rng.choice(rooms), town.rng.choice(staff), town.rng.choice(answers)
        person.sittings += [Sitting(at, room, town.count(1, 8))] * town.chance(in_talk)
        yield Saying(at + town.scale(10, 400), person.name, room, f"@{town.newcomer(at, room).name} {form()} {link}")


def project_links(town: Town) -> Sayings:
    """Colleagues keep posting their project's pages in its rooms."""
    rooms, host, form = _own_rooms(town, 6), town.new_host(), template(town, 2, 6)
    pages, in_talk, free = town.count(1, 300), town.rng.choice([0, 0, 0.5]), town.chance(0.5)
    team = town.some_regulars(5, 25, rooms)
    for person in town.rng.choices(team, k=len(team) * town.count(3, 20)):
        at, room = town.waking_time(person), town.rng.choice(rooms)
        person.sittings += [Sitting(at - 60, room, town.count(1, 8))] * town.chance(in_talk)
        opening = town.tongue.line() if free else form()
        yield Saying(at, person.name, room, f"{opening} https://{host}/p{town.count(1, pages)}")


def room_game(town: Town) -> Sayings:
    """Regulars look in on their rooms all day to make a move, or to claim a point."""
    rooms, move = _own_rooms(town, 3), f"{town.coined()} {script(town, 1, 6)}"
    players = town.some_regulars(6, 40, rooms)
    for person in town.rng.choices(players, k=len(players) * town.count(3, 15)):
        yield Saying(town.waking_time(person), person.name, town.rng.choice(rooms), f"{move} {town.count(1, 999)}")


def room_bots(town: Town) -> Sayings:
    """Rooms have each installed the same bot."""
    form, host, free = template(town, 3, 10), town.new_host() * town.chance(0.7), town.chance(0.4)
    usual, most = town.scale(3, 25) * town.plan.days, town.rng.choice([1, 1, 1, 2])
    for bot in [town.person(0) for _ in range(town.count(5, 30))]:
        rooms = bot.homes[: town.rng.randint(1, most)]
        for _ in range(town.count(usual / 2, usual * 2)):
            tail = f"{town.tongue.line() * free} {f'https://{host}/{town.coined(2)}' * bool(host)}"
            yield Saying(town.any_time(), bot.name, town.rng.choice(rooms), f"{form()} {town.count(1, 9999)} {tail}")


def bridges(town: Town) -> Sayings:
    """Each relays the talk of another network into one room."""
    tag = town.coined()
    for bot in [town.person(0) for _ in range(town.count(5, 12))]:
        names = [town.coined(3) for _ in range(6)]
        for at in (town.any_time() for _ in range(town.count(5, 30))):
            for line in range(town.count(1, 8)):
                text = f"[{tag}] <{town.rng.choice(names)}> {town.tongue.line()}"
                yield Saying(at + 40 * line, bot.name, bot.homes[0], text)


def circle(town: Town) -> Sayings:
    """Friends meet in a few rooms, and have words of their own."""
    rooms, slang, share = _own_rooms(town, 6), [town.coined() for _ in range(town.count(1, 5))], town.scale(0.1, 0.5)
    people = town.some_regulars(5, 16, rooms * town.chance(0.8))
    for at, room in ((town.any_time(), town.rng.choice(rooms)) for _ in range(town.count(3, 12))):
        for _ in range(town.count(20, 80)):
            one, other = town.rng.choices(people, k=2)
            text = f"{other.name}: {town.tongue.line(town.rng.choice(slang) * town.chance(share))}"
            yield Saying(at + town.rng.uniform(0, HOUR), one.name, room, text)


def other_language(town: Town) -> Sayings:
    rooms, words = _own_rooms(town, 8), [town.coined(3) for _ in range(town.count(60, 1500))]
    longest = town.count(2, 10)
    for person in town.some_regulars(8, 60, rooms * town.chance(0.6)):
        own = town.rng.choices(rooms, k=2)
        for at, room in ((town.waking_time(person), town.rng.choice(own)) for _ in range(town.count(1, 8))):
            for line in range(town.rng.randint(1, longest)):
                text = " ".join(words[town.count(1, len(words)) - 1] for _ in range(town.count(2, 14)))
                yield Saying(at + 45 * line, person.name, room, text)


def hobby(town: Town) -> Sayings:
    """People all over the network follow one subject, a few of them keenly."""
    terms, host = [town.coined() for _ in range(town.count(1, 8))], town.new_host() * town.chance(0.4)

    def remark() -> str:
        return town.tongue.line(f"https://{host}/{town.coined(2)}" if host else town.rng.choice(terms))

    return _at_home(town, town.some_regulars(20, 200), town.scale(0.5, 2), town.rng.uniform(0.85, 1), remark)


def market(town: Town) -> Sayings:
    """A room for offers or for finding players, in the form that it asks for."""
    form, host = template(town, 3, 8), town.new_host() * town.chance(0.3)

    def offer() -> str:
        return " ".join([form(), *town.tongue.terms(2), f"https://{host}/{town.coined()}" * bool(host)])

    return _callers(
        town, [town.new_room() for _ in range(town.count(1, 3))], town.scale(0.3, 4), town.scale(0.02, 0.5), offer
    )


def bot_games(town: Town) -> Sayings:
    """Players send a bot its commands, in its rooms or in their own."""
    commands = [f"!{town.coined(2)} {script(town, 1, 3) * town.chance(0.3)}" for _ in range(town.count(1, 5))]
    if town.chance(0.3):
        return _at_home(town, town.some_regulars(20, 150), 1.5, town.scale(0.6, 1), lambda: town.rng.choice(commands))
    return _callers(
        town, [town.new_room()], town.scale(0.2, 8), town.scale(0.02, 0.4), lambda: town.rng.choice(commands)
    )


def front_desk(town: Town) -> Sayings:
    """Newcomers accept the rules, or introduce themselves, in the words that they are given."""
    form, free = script(town, 4, 12), town.chance(0.5)
    return _callers(town, _own_rooms(town), 0, town.scale(0.02, 0.6), lambda: f"{form} {town.tongue.line() * free}")


def same_fault(town: Town) -> Sayings:
    """People bring one error message to the rooms that give help."""
    error, rooms, hours = script(town, 3, 12), _own_rooms(town, 3), town.rng.choice([0, 0, 2, 8])
    return _callers(town, rooms, 0.2, town.rng.uniform(0.3, 1), lambda: town.tongue.line(error), hours)


def stock_question(town: Town) -> Sayings:
    """Newcomers open with the same few plain words, wherever they land. Regulars say them too."""
    words, stay = town.tongue.sentence(town.count(3, 6), 0.15), town.rng.uniform(0.4, 1)
    yield from _callers(town, [town.any_room() for _ in range(30)], 0.1, stay, lambda: town.tongue.line(words))
    yield from _at_home(town, town.some_regulars(5, 60), 0.1, 0.8, lambda: town.tongue.line(words))


def congratulations(town: Town) -> Sayings:
    rooms, form, name = _own_rooms(town), template(town, 2, 5), town.rng.choice(town.regulars).name
    start, length = town.any_time(), town.scale(0.2, 14) * HOUR
    for person in town.some_regulars(8, 70, rooms):
        yield Saying(start + town.rng.uniform(0, length), person.name, rooms[0], f"{form()} @{name}")


def conference(town: Town) -> Sayings:
    """Guests tag their remarks in the rooms of a meeting."""
    tag, rooms = f"#{town.coined()}", [town.new_room() for _ in range(town.count(1, 7))]
    more, talk = town.scale(1, 5), town.scale(0.05, 0.9)
    return _callers(town, rooms, more, talk, lambda: town.tongue.line(tag * town.chance(0.7)), town.scale(4, 40))


def outing(town: Town) -> Sayings:
    """One room's people call on another to say hello, and some stay to talk."""
    cheer, people = f"{town.coined()} {script(town, 1, 4)}", town.some_regulars(12, 80, [town.new_room()])
    for start, room in ((town.any_time(), town.any_room()) for _ in range(town.count(1, 3))):
        for person in (each for each in people if town.chance(0.6)):
            person.sittings += [Sitting(start + 300, room, town.count(1, 8))] * town.chance(0.5)
            yield Saying(start + town.rng.uniform(0, 300), person.name, room, cheer)


def chapters(town: Town) -> Sayings:
    """Many communities, each in its own room, follow one custom."""
    form, free = template(town, 3, 8), town.chance(0.6)
    for rooms in (_own_rooms(town) for _ in range(town.count(3, 12))):
        people = town.some_regulars(4, 14, rooms)
        yield from _daily(town, people, rooms[0], HOUR, 1, lambda: f"{form()} {town.tongue.line() * free}")


HABITS = {
    kind.__name__.replace("_", "-"): kind
    for kind in (
        *(check_ins, room_ritual, lessons, live_show, catchphrase, chain_letter, news, season_greetings, puzzle_scores),
        *(client_notices, signatures, canned_answers, room_bots, bridges, circle, other_language, hobby, market),
        *(project_links, room_game),
        *(bot_games, front_desk, same_fault, stock_question, congratulations, conference, outing, chapters),
    )
}


def habit(town: Town, kind: str = "") -> None:
    """Writes one innocent habit, of that kind or of any."""
    kind = kind or town.rng.choice(list(HABITS))
    town.write(False, (kind,), HABITS[kind](town))
