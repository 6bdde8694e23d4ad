"""Innocent crowds drawn at random. Each kind is people who say alike things, with nobody directing them."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from shoal.detector.confirm.manner import EVENTS
from training.onlookers import REACTIONS, typed
from training.stage import PERIOD_S, Stage
from training.wording import WORDINGS, selling


@dataclass(frozen=True)
class Community:
    """A room, and each of its people with how keen they are, around 1."""

    room: str
    keenness: dict[str, float]
    slang: list[str]

    def joining(self, stage: Stage, share: float) -> list[str]:
        return [user for user, keen in self.keenness.items() if stage.chance(min(share * keen, 0.92))]


def community(stage: Stage, most: int = 500, slang: list[str] | None = None, share: float = 0.0) -> Community:
    """A room of the background, or a new one: a forum of long messages, or a stream's chat of short ones."""
    rng, room = stage.rng, stage.any_room()
    spread = max(0, rng.uniform(-0.15, 1.1))
    if slang is None and len(stage.present[room]) >= 20 and stage.chance(0.3):
        people = rng.sample(stage.present[room], min(most, len(stage.present[room])))
        return Community(room, {user: rng.lognormvariate(-(spread**2) / 2, spread) for user in people}, [])
    size = stage.count(min(25, most // 2), most)
    people = stage.regulars(int(size * rng.choice([0, 0, 0.1, 0.35])))
    people += stage.newcomers(size - len(people))
    keenness = {user: rng.lognormvariate(-(spread**2) / 2, spread) for user in people}
    room, slang = stage.open_room(people), slang or stage.subject(stage.count(5, 60))
    mean, longest = stage.between(0.7, 8), rng.choice([3, 6, 40, 40])
    share = share or rng.uniform(0.05, 0.5 if longest < 10 else 0.25)
    for user, keen in keenness.items():
        for _ in range(min(stage.about(mean * keen, 0.5), 80)):
            words = [f"@{rng.choice(people)}"] * stage.chance(0.15) + stage.talk(slang, share, longest)
            stage.say(stage.any_time(), room, user, " ".join(words), takes_part=False)
    return Community(room, keenness, slang)


def _react(stage: Stage, folk: Community, at: float, share: float, delay: float, text: Callable[[], str]) -> None:
    again = stage.rng.choice([0, 0, 0.1, 0.4, 2])
    for user in folk.joining(stage, share):
        for _ in range(1 + stage.about(again * folk.keenness[user])):
            stage.say(at + delay * stage.rng.lognormvariate(0, 0.7), folk.room, user, text())


def cheering(stage: Stage) -> None:
    """A room answers each event with a few exclamations or emotes."""
    cheers, fresh = stage.subject(stage.count(1, 10), 0.7), stage.chance(0.5)
    moments = [stage.any_time() for _ in range(stage.count(1, 14))]
    pools = [stage.subject(stage.count(1, 6), 0.6) if fresh else cheers for _ in moments]
    says, repeats, own = stage.count(1, 4), stage.rng.choice([1, 1, 6]), max(0, stage.rng.uniform(-0.1, 0.3))
    pick, evenly = stage.rng.choice([stage.zipf, stage.rng.choice]), stage.chance(0.3)
    for _ in range(stage.rng.choice([1, 1, 1, 2, 4])):
        folk, share, delay = community(stage), stage.between(0.12, 1.2), stage.between(2, 15)
        for at, pool in zip(moments, pools, strict=True):

            def text(pool: list[str] = pool) -> str:
                return typed(stage, [pick(pool) for _ in range(says)] * stage.rng.randint(1, repeats), own)

            _react(stage, folk, at, share * (evenly or stage.rng.uniform(0.6, 1.2)), delay, text)


def chant(stage: Stage) -> None:
    """Most of a talkative room shouts the same few words at every event."""
    people, words, talk = (
        stage.newcomers(stage.count(20, 300)),
        stage.subject(stage.count(2, 8), 0.9),
        stage.between(3, 15),
    )
    room, turnout, says = (
        stage.open_room(people),
        stage.rng.uniform(0.35, 0.92),
        stage.rng.randint(1, min(4, len(words))),
    )
    events, delay = [stage.any_time() for _ in range(stage.count(2, 12))], stage.between(4, 25)
    for user in people:
        for _ in range(stage.about(talk)):
            stage.say(stage.any_time(), room, user, " ".join(stage.talk()), takes_part=False)
        for at in events:
            if stage.chance(turnout):
                stage.say(at + stage.rng.uniform(0, delay), room, user, " ".join(stage.rng.sample(words, says)))


def stream(stage: Stage) -> None:
    """Live streams' chat. The streams of one platform share its emotes and its stock jokes."""
    emotes, rooms = stage.subject(stage.count(10, 150), 0.8), stage.rng.choice([1, 1, 1, 3, 8])
    jokes = [stage.sentence(stage.count(2, 25), 0.3) for _ in range(stage.count(2, 12))]
    for _ in range(rooms):
        viewers = stage.newcomers(stage.count(60, 3000 // rooms))
        stream_chat(stage, viewers, int(len(viewers) * stage.between(1, 4)), emotes, jokes)


def stream_chat(stage: Stage, viewers: list[str], messages: int, emotes: list[str], jokes: list[list[str]]) -> None:
    """Most viewers speak once or twice, and much of it echoes others or repeats themselves."""
    rng, room = stage.rng, stage.open_room(viewers[:400])
    spread, longest = rng.uniform(0.8, 1.7), rng.choice([3, 6, 12])
    echo, again, memory = rng.uniform(0.03, 0.55), rng.uniform(0, 0.35), stage.between(5, 60)
    keenness = [min(rng.lognormvariate(0, spread), 60) for _ in viewers]
    speakers = rng.choices(viewers, keenness, k=messages)
    peaks = [stage.any_time() for _ in range(stage.count(2, 20))]
    times = (rng.choice(peaks) + rng.expovariate(1 / 12) if stage.chance(0.3) else stage.any_time() for _ in speakers)
    said: list[list[str]] = []
    last: dict[str, list[str]] = {}
    for at, user in zip(sorted(times), speakers, strict=True):
        if user in last and stage.chance(again):
            words = last[user]
        elif said and stage.chance(echo):
            words = max(rng.choices(said[-int(memory) :], k=rng.randint(1, 2)), key=len)
        elif stage.chance(0.35):
            words = [stage.zipf(emotes) for _ in range(stage.count(1, 3))] * stage.count(1, 4)
        elif stage.chance(0.02):
            words = rng.choice(jokes)
        else:
            words = stage.sentence(stage.count(8, 30)) if stage.chance(0.02) else stage.talk(emotes, 0.2, longest)
        said.append(words)
        last[user] = words
        stage.say(at, room, user, typed(stage, words, 0.1))


def _any_words(stage: Stage, *, unlike: tuple[str, ...]) -> Callable[[int], str]:
    """The text for a turn, worded as a campaign's might be, and typed with more or less care."""
    rng = stage.rng
    wording = WORDINGS[rng.choice([kind for kind in WORDINGS if kind not in ("unrelated", *unlike)])](stage)
    own = max(0, rng.uniform(-0.2, 0.5))
    return lambda turn: typed(stage, wording(rng.randrange(12), turn), own)


def room_craze(stage: Stage) -> None:
    """One room takes up any kind of wording, at any times. What makes it a crowd is only how people take part: a few
    often and most once, beside their other talk, while the room goes on.
    """
    rng, folk, text = stage.rng, community(stage, 900), _any_words(stage, unlike=("bare-link",))
    lurkers = stage.newcomers(int(len(folk.keenness) * rng.choice([0, 0, 0.3, 1]) * rng.random()))
    folk = Community(folk.room, folk.keenness | dict.fromkeys(lurkers, 0.6), [])
    turns = stage.count(1, 8)
    share, delay = stage.between(0.08, 1) / turns**0.5, stage.between(4, 200)
    for turn in range(turns):
        _react(stage, folk, 0.8 * stage.any_time(), share * rng.uniform(0.4, 1.2), delay, partial(text, turn))


def word_of_mouth(stage: Stage) -> None:
    """People say something with no link in their own rooms, in any kind of wording, and most of them once."""
    text = _any_words(stage, unlike=("bare-link", "padded", "parrot"))
    at, fade, again = 0.7 * stage.any_time(), stage.between(10, 600), stage.rng.choice([0, 0.1, 0.4])
    for user in stage.regulars(stage.count(10, 400)):
        for turn in range(1 + stage.about(again, 1)):
            stage.say(at + stage.rng.expovariate(1 / fade), stage.home[user], user, text(turn))


def pasted_joke(stage: Stage) -> None:
    folk = community(stage)
    for _ in range(stage.count(1, 3)):
        joke = stage.sentence(stage.count(4, 40), coined=0.3) + selling(stage) * stage.chance(0.07)
        own = stage.rng.uniform(0, 0.3)
        for _ in range(stage.rng.choice([1, 1, 1, 2, 3])):
            share, delay = stage.between(0.04, 0.6), stage.between(8, 120)
            _react(stage, folk, 0.8 * stage.any_time(), share, delay, lambda j=joke, o=own: typed(stage, j, o))


def song(stage: Stage) -> None:
    """A room sings along, line by line."""
    folk, at, share = community(stage), 0.7 * stage.any_time(), stage.between(0.05, 0.5)
    lines = [stage.sentence(stage.count(3, 10), coined=0.3) for _ in range(stage.count(2, 8))]
    for line in lines * stage.rng.randint(1, 2):
        at += stage.between(4, 40)
        _react(stage, folk, at, share, 4, lambda line=line: typed(stage, line, 0.2))


def giveaway(stage: Stage) -> None:
    """The host asks for one word or a vote, and even the lurkers type it."""
    folk = community(stage, 900)
    lurkers = stage.newcomers(int(len(folk.keenness) * stage.rng.uniform(0, 1.5)))
    folk = Community(folk.room, folk.keenness | dict.fromkeys(lurkers, 1.0), [])
    for _ in range(stage.count(1, 3)):
        sign, rest = stage.rng.choice(["!", "!", "#", ""]), stage.subject(stage.rng.choice([0, 0, 1, 2]))
        answers = [[sign + word, *rest] for word in stage.subject(stage.rng.choice([1, 1, 3]))]
        share, delay = stage.rng.uniform(0.3, 0.9), stage.between(5, 90)
        _react(stage, folk, 0.8 * stage.any_time(), share, delay, lambda a=answers: " ".join(stage.rng.choice(a)))


def bot_commands(stage: Stage) -> None:
    sign, rng = stage.rng.choice("!!!.$?/"), stage.rng
    commands = [[sign + word, *stage.subject(rng.choice([0, 0, 1, 2]))] for word in stage.subject(stage.count(1, 8))]
    answer = stage.sentence(stage.count(4, 12))
    for _ in range(stage.count(1, 4)):
        folk, [bot], mean = community(stage, 120), stage.newcomers(1), stage.between(0.7, 8)
        prompts = [stage.any_time() for _ in range(rng.choice([0, 0, 4, 8]))]
        for user in folk.joining(stage, 0.7) + stage.newcomers(stage.count(1, 30)):
            for _ in range(stage.about(mean * folk.keenness.get(user, 1), 0.5)):
                at = rng.choice(prompts) + stage.between(2, 15) if prompts else stage.any_time()
                stage.say(at, folk.room, user, " ".join(rng.choice(commands) + [stage.junk()] * stage.chance(0.2)))
                stage.say(at + 1, folk.room, bot, " ".join([user, *answer, str(rng.randrange(500))]))


def quiz(stage: Stage) -> None:
    """A room races to answer, in the same words or in its own."""
    folk, share, alike = community(stage, 150), stage.rng.uniform(0.3, 0.9), stage.chance(0.6)
    gap, delay = stage.between(40, 150), stage.between(1.5, 12)
    for turn in range(int(PERIOD_S / gap)):
        answers = stage.subject(stage.count(1, 5), 0.3)
        text = (lambda a=answers: stage.zipf(a)) if alike else lambda: " ".join(stage.talk())
        _react(stage, folk, gap * turn, share, delay, text)


def commentary(stage: Stage) -> None:
    """A few rooms watch one event, and remark on its moments in their own words. Each viewer's picture lags."""
    moments, delay = [stage.any_time() for _ in range(stage.count(5, 14))], stage.between(1, 5)
    subject, share, lag = stage.subject(stage.count(8, 60)), stage.rng.uniform(0.3, 0.8), stage.between(0.5, 10)
    for _ in range(stage.count(1, 3)):
        folk = community(stage, 600)
        lags = {user: stage.rng.uniform(0, lag) for user in folk.keenness}
        for at in moments:
            for user in folk.joining(stage, share):
                second = at + lags[user] + delay * stage.rng.lognormvariate(0, 0.7)
                stage.say(second, folk.room, user, " ".join(stage.talk(subject, 0.15, 4)))


def greetings(stage: Stage) -> None:
    """A room's customary hello, thanks or farewell, at any time."""
    folk, mean = community(stage, 300), stage.between(0.2, 2.5)
    forms, people = [stage.sentence(stage.count(1, 5), 0.6) for _ in range(stage.count(1, 4))], list(folk.keenness)
    for user, keen in folk.keenness.items():
        for _ in range(stage.about(mean * keen)):
            words = stage.rng.choice(forms) + [stage.rng.choice(people)] * stage.chance(0.4)
            stage.say(stage.any_time(), folk.room, user, typed(stage, words, 0.2))


def notices(stage: Stage) -> None:
    """A platform writes under people's names that they joined, subscribed or shared a file.

    It may call them by their name, by an id of its own, or not at all.
    """
    rng, called = stage.rng, stage.rng.choice(["name", "name", "id", ""])
    forms = [stage.sentence(stage.count(3, 6 if called == "id" else 13), 0.4) for _ in range(stage.count(1, 4))]
    worded = stage.chance(0.5)
    forms = [[rng.choice(sorted(EVENTS)), *form[:5]] for form in forms] if worded else forms
    rooms = [stage.any_room() for _ in range(stage.count(1, 30) if called or worded or stage.chance(0.3) else 1)]
    numbered, each = stage.chance(0.5), stage.count(1, 6) if called or worded else 1
    silent = min(1, rng.uniform(0.3, 1.3 if called or worded else 1 if len(rooms) == 1 else 0.7))
    at_once = (called == "name" or worded) and stage.chance(0.3)
    start, length = (stage.any_time(), stage.between(3, 200)) if at_once else (0.0, PERIOD_S)
    sign, linked = rng.choice(["{}", "<@{}>", "@{}"]), called == "name" and stage.chance(0.1)
    for user in stage.newcomers(stage.count(5, 300)):
        at, talks = start + rng.uniform(0, length), not stage.chance(silent)
        subject = {"name": [sign.format(user)], "id": [f"<@{stage.junk()}>"], "": []}[called]
        for room in rng.sample(rooms, min(len(rooms), rng.choice([each, rng.randint(1, each)]))):
            words = subject + rng.choice(forms) + [str(stage.count(1, 60))] * numbered
            words += [f"https://files.example/{stage.junk()}"] * linked + stage.talk() * (talks and stage.chance(0.3))
            stage.say(at := at + stage.between(0.1, 10), room, user, " ".join(words))
            for _ in range(talks and 1 + stage.about(1, 0.8)):
                stage.say(stage.any_time(), room, user, " ".join(stage.talk()), takes_part=False)


def first_words(stage: Stage) -> None:
    """A course or a form has each newcomer say much the same in one room."""
    room, form = stage.any_room(), stage.sentence(stage.count(1, 7), 0.3)
    own, talks = stage.rng.uniform(0.2, 1), stage.between(0.2, 3)
    for user in stage.newcomers(stage.count(8, 300)):
        stage.say(at := stage.any_time(), room, user, typed(stage, form, own))
        for _ in range(stage.about(talks, 1)):
            stage.say(at + stage.between(5, 200), room, user, " ".join(stage.talk()), takes_part=False)


def openers(stage: Stage) -> None:
    """People who drop in somewhere start with the same word or two, and many never speak again."""
    word, silent = stage.subject(stage.rng.choice([1, 1, 1, 2]), 0.8), min(1, stage.rng.uniform(0.5, 1.15))
    bare, rooms = stage.rng.uniform(0.1, 0.8), [stage.any_room() for _ in range(stage.count(1, 40))]
    for user in stage.newcomers(stage.count(5, 60)):
        room = stage.rng.choice([stage.rng.choice(rooms), stage.open_room([])])
        for _ in range(1 + stage.about(0.12)):
            stage.say(stage.any_time(), room, user, " ".join(word + ([] if stage.chance(bare) else stage.talk())))
        for _ in range(0 if stage.chance(silent) else 1 + stage.about(0.5)):
            stage.say(stage.any_time(), room, user, " ".join(stage.talk()), takes_part=False)


def bridge(stage: Stage) -> None:
    """Bots carry one conversation to several rooms, or a bridge tags each line of the people behind it."""
    rng, tag = stage.rng, stage.subject(stage.rng.randint(1, 3), 0.8)
    speakers = stage.newcomers(stage.count(6, 80))
    rooms = [stage.any_room() for _ in range(stage.count(1, 12))]
    bots, style = stage.newcomers(len(rooms)), rng.choice(["mirror", "relay", "puppets"])
    for number, speaker in enumerate(speakers):
        for _ in range(stage.about(4, 1)):
            at, talk, own = stage.any_time(), stage.talk(), number % len(rooms)
            if style == "puppets":
                stage.say(at, rooms[own], speaker, " ".join(talk + tag))
                continue
            for place in range(len(rooms)) if style == "mirror" else [own]:
                stage.say(at + rng.random(), rooms[place], bots[place], " ".join([*tag, f"<{speaker}>", *talk]))


def sponsor_code(stage: Stage) -> None:
    """A room's own helpers repeat its advert or its stock answer, and others pass it on or ask about it."""
    folk, rng = community(stage), stage.rng
    core = [stage.coined(), *[stage.link()] * stage.chance(0.6), *selling(stage) * stage.chance(0.5)]
    text, own = stage.sentence(stage.count(1, 16)) + core, rng.uniform(0, 0.7)
    for user in sorted(folk.keenness, key=folk.keenness.__getitem__)[-stage.count(5, 25) :]:
        for _ in range(1 + stage.about(0.7, 0.9)):
            words = stage.talk(most=10) + core if stage.chance(own) else text
            stage.say(stage.any_time(), folk.room, user, " ".join(words))
        for _ in range(stage.about(3, 0.7)):
            stage.say(stage.any_time(), folk.room, user, " ".join(stage.talk(folk.slang)), takes_part=False)


def language(stage: Stage) -> None:
    """People speak a language that the rest do not, in rooms of their own or all over."""
    words = [stage.coined() for _ in range(stage.count(200, 4000))]
    share = min(1, stage.rng.uniform(0.6, 1.2))
    if stage.chance(0.4):
        mean, spread, most = stage.between(2, 12), stage.rng.random(), stage.rng.choice([8, 40])
        length, even = stage.rng.randint(5, 12) * stage.chance(0.4), stage.chance(0.3)
        for user in stage.newcomers(stage.count(20, 200)):
            room = stage.any_room()
            for _ in range(round(mean) if even else stage.about(mean, spread)):
                said = stage.talk(words, share, most) + stage.talk(words, share, most // 4)
                said = [stage.zipf(words) for _ in range(length)] or said
                stage.say(stage.any_time(), room, user, " ".join(said))
        return
    for _ in range(stage.count(1, 8)):
        stage.casts[-1].members |= set(community(stage, stage.rng.choice([20, 100]), words, share).keenness)


def jargon(stage: Stage) -> None:
    """Fans or traders use their own terms in sentences of their own, in their rooms or all over."""
    words, share = stage.subject(stage.count(3, 40), 0.8), stage.rng.uniform(0.1, 0.45)
    if stage.chance(0.6):
        for _ in range(stage.count(1, 8)):
            stage.casts[-1].members |= set(community(stage, 120, words, share).keenness)
        return
    mean = stage.between(0.5, 3)
    for user in stage.regulars(stage.count(20, 300)):
        for _ in range(stage.about(mean, 1)):
            stage.say(stage.any_time(), stage.home[user], user, " ".join(stage.talk(words, share)))


def circle(stage: Stage) -> None:
    """A few people discuss one subject at length, in one room."""
    room = stage.rng.choice([stage.any_room(), stage.open_room([])])
    for _ in range(stage.count(1, 4)):
        subject, mean, spread = stage.subject(stage.count(12, 60), 0.8), stage.between(5, 30), stage.rng.random()
        says, most = stage.rng.randint(1, 2), stage.rng.choice([8, 40])
        for user in stage.newcomers(stage.count(5, 16)):
            for _ in range(stage.about(mean, spread)):
                words = stage.rng.choices(subject, k=says) + stage.talk(most=most)
                stage.say(stage.any_time(), room, user, " ".join(words))


def news(stage: Stage) -> None:
    """People tell their own rooms of one event. Some paste the headline or the link."""
    rng, words, link = stage.rng, stage.subject(stage.count(2, 10), 0.7), stage.link()
    headline, phrases = words[:5] + stage.sentence(4), [stage.sentence(stage.count(2, 6)) for _ in range(5)]
    pasted, linked = rng.choice([(0, 0), (0, 0), (0, 0.3), (0.2, 0.4), (1, 0), (0.5, 0), (0, 1)])
    says, filler, stock = stage.count(1, 4), rng.choice([0, 3, 8, 40]), stage.chance(0.4)
    again, fade = rng.choice([0, 0, 0.2, 1]) * (pasted < 1), stage.between(5, 250)
    events = [0.8 * stage.any_time() for _ in range(rng.choice([1, 1, 1, 2, 3]))]
    for user in stage.regulars(stage.count(15, 900)):
        for _ in range(1 + stage.about(again, 1.2)):
            said = rng.choices(words, k=says) + (rng.choice(phrases) if stock else stage.talk(most=filler))
            said = (headline if stage.chance(pasted) else said) + [link] * stage.chance(linked)
            stage.say(rng.choice(events) + rng.expovariate(1 / fade), stage.home[user], user, " ".join(said))


def occasion(stage: Stage) -> None:
    """Everyone wishes everyone the same, or shares the same game's score."""
    wish, own = stage.sentence(stage.count(2, 6), 0.5), stage.rng.uniform(0, 0.5)
    at, fade, scored = 0.7 * stage.any_time(), stage.between(4, 500), stage.chance(0.3)
    for user in stage.regulars(stage.count(20, 600)):
        words = wish + [str(stage.rng.randrange(7))] * scored
        stage.say(at + stage.rng.expovariate(1 / fade), stage.home[user], user, typed(stage, words, own))


def help_desk(stage: Stage) -> None:
    """Many people address one person, or report one fault, in one room."""
    room, name = stage.any_room(), stage.subject(stage.count(1, 3), 0.9)
    length, mean, other = stage.between(100, PERIOD_S), stage.between(0.5, 4), stage.between(0.5, 4)
    start, spread = stage.rng.uniform(0, PERIOD_S - length), stage.rng.uniform(0, 1)
    for user in stage.newcomers(stage.count(6, 100)):
        for _ in range(1 + stage.about(mean, spread)):
            stage.say(start + stage.rng.uniform(0, length), room, user, " ".join(name + stage.talk()))
        for _ in range(stage.about(other, 0.7)):
            stage.say(stage.any_time(), room, user, " ".join(stage.talk()), takes_part=False)


def same_paste(stage: Stage) -> None:
    """People who are stuck on one exercise or fault paste much the same code or error, and some ask about it."""
    rng, text = stage.rng, stage.sentence(stage.count(10, 70), 0.4)
    rooms, varied = [stage.any_room() for _ in range(rng.choice([1, 1, 2, 3]))], rng.uniform(0.05, 0.35)
    length, talks = stage.between(60, PERIOD_S), stage.between(0.7, 6)
    start = rng.uniform(0, PERIOD_S - length)
    for user in stage.newcomers(stage.count(5, 20)):
        at, room = start + rng.uniform(0, length), rng.choice(rooms)
        own = [
            stage.junk() if stage.chance(varied) else word for word in text[: rng.randint(len(text) // 2, len(text))]
        ]
        for _ in range(1 + stage.about(0.25)):
            stage.say(at + rng.uniform(0, 30), room, user, " ".join(own + stage.talk() * stage.chance(0.4)))
        for _ in range(stage.about(talks, 0.8)):
            stage.say(at + rng.gauss(10, 60), room, user, " ".join(stage.talk()), takes_part=False)


def backlog(stage: Stage) -> None:
    """A relay stamps what it held back with the time of each flush."""
    gap, mean = stage.between(30, 300), stage.between(3, 20)
    for user in stage.newcomers(stage.count(20, 200)):
        room = stage.any_room()
        for _ in range(stage.about(mean, 0.9)):
            stage.say(stage.any_time() // gap * gap + stage.rng.random(), room, user, " ".join(stage.talk()))


def lone_spammer(stage: Stage) -> None:
    """One account floods. A few people quote it, and others happen to use its words."""
    [user], text = stage.newcomers(1), stage.sentence(stage.count(4, 30), stage.rng.choice([0, 0.4]))
    text += [stage.link()] * stage.chance(0.5) + selling(stage) * stage.chance(0.4)
    tour, start = stage.rng.choice([PERIOD_S, stage.between(5, 200)]), stage.any_time()
    for _ in range(stage.count(20, 300)):
        at = (start + stage.rng.uniform(0, tour)) % PERIOD_S
        stage.say(at, stage.rng.choice([stage.any_room(), stage.open_room([])]), user, " ".join(text))
    for other in stage.regulars(stage.count(1, 12)):
        quoted = text[stage.rng.randrange(len(text)) :] + stage.talk(most=8)
        stage.say(stage.any_time(), stage.home[other], other, " ".join(quoted))


def _reactions(reaction: Callable[[Stage, str], None], stage: Stage) -> None:
    reaction(stage, max(stage.any_room(), stage.any_room(), key=lambda room: len(stage.present[room])))


CROWDS: dict[str, Callable[[Stage], None]] = {
    kind.__name__.replace("_", "-"): kind
    for kind in (
        cheering,
        chant,
        stream,
        room_craze,
        word_of_mouth,
        pasted_joke,
        song,
        giveaway,
        bot_commands,
        quiz,
        commentary,
        greetings,
        notices,
        first_words,
        openers,
        bridge,
        sponsor_code,
        language,
        jargon,
        circle,
        news,
        occasion,
        help_desk,
        same_paste,
        backlog,
        lone_spammer,
    )
} | {name: partial(_reactions, reaction) for name, reaction in REACTIONS.items()}


def crowd(stage: Stage, kind: str = "") -> None:
    common = [
        "cheering",
        "language",
        "pasted-joke",
        "news",
        "notices",
        "stream",
        "bridge",
        "openers",
        "commentary",
        "lone-spammer",
    ]
    kind = kind or stage.rng.choice([*CROWDS, *common, "room-craze", "room-craze"])
    stage.begin(False, kind)
    CROWDS[kind](stage)
