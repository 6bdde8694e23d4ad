"""A raid, and people who report, quote or mock it, written into any chat."""

import functools
import random
from collections import defaultdict
from typing import NamedTuple

from shoal.records.record import Message, decode, encode
from shoal.records.table import Table
from shoal.traffic.scenario import Scenario
from tests.support.chat import generated

LURES = {
    "short": "Claim your free gift card at https://gift-cards.example/claim before the offer runs out tonight",
    "no link": "this network is run by crooks so everybody should leave it tonight and never come back here",
    "long": "The people who run this network have been reading your private messages for years and selling what they "
    "find to anybody who pays. We hold the receipts and the server logs, and two former helpers will say so in public. "
    "This post will vanish within minutes because they cannot bear to have ordinary users learn about it. Pass it on "
    "while you still can, delete your account before the weekend, tell your friends to do likewise, and move to the "
    "one place where nobody is listening and no advertiser will ever see a word: https://quiet-place.example/move",
    "russian": "Получите бесплатные монеты прямо сейчас только сегодня для всех https://monety.example/dar",
    "chinese": "免费领取三个月会员先到先得不要错过这次机会 https://huiyuan.example/ling",
}
ANSWERS = (
    "mods, who keeps posting this?",
    "this is a scam, do not click",
    "lol imagine falling for that",
    "can somebody ban these bots",
    "не верьте, это обман",
    "again? third time today",
    "scam",
)
SHAPES = (
    "{answer} {text}",
    "{text} {answer}",
    "> {text}\n{answer}",
    "{answer}:\n> {text}",
    '"{text}" - {answer}',
    "'{text}' {answer}",
    "«{text}» {answer}",
    "<{user}> {text} {answer}",
    "{answer} ```{text}```",
    "{answer} {cut}...",
)


class Raid(NamedTuple):
    """Each of the `bots` has so many `posts`, and up to `chat` other lines. Reporters who are `alike` say the same."""

    lure: str
    bots: int
    posts: int
    chat: int
    reporters: int
    alike: bool = False
    dress: str = "bare"

    @classmethod
    def drawn(cls, seed):
        rng = random.Random(seed)
        counts = (rng.choice(each) for each in ((10, 20, 40), (1, 2, 5), (0, 0, 8), (1, 3, 8, 20, 50)))
        return cls(rng.choice(list(LURES)), *counts, alike=rng.random() < 0.3)


def raided(ordinary, raid, start, seed):
    """The table, the bots and the reporters. The raid is in the quarter hour from `start`, in the reporters' rooms."""
    rng, said, regulars = random.Random(seed), [], defaultdict(dict)
    for message in ordinary:
        regulars[message.room][message.user] = None
    rooms = sorted(regulars, key=lambda room: (-len(regulars[room]), room))
    words = sorted({word for message in ordinary[:5000] for word in message.text.split() if word.isalnum()})
    dress = {
        "bare": lambda text: text,
        "quoted": lambda text: f"> {text}\n{rng.choice(ANSWERS)}",
        "padded": lambda text: " ".join([text, *rng.choices(words, k=rng.randint(3, 8))]),
        "half padded": lambda text: " ".join([text, *rng.choices(words, k=len(posts) // raid.posts % 2 * 5)]),
    }[raid.dress]
    bots, posts = [f"bot{number}" for number in range(raid.bots)], []
    for bot in bots:
        for wave in range(raid.posts):
            posts.append((100 + 150 * wave + rng.uniform(0, 15), bot, rng.choice(rooms[:6]), dress(LURES[raid.lure])))
        home = rng.choice(rooms[6:] or rooms)
        said += [(rng.uniform(0, 899), bot, home, rng.choice(ordinary).text) for _ in range(rng.randint(0, raid.chat))]
    seen = {user: room for room in sorted({post[2] for post in posts}) for user in regulars[room]}
    reporters, way = rng.sample(sorted(seen), min(raid.reporters, len(seen))), None
    for reporter in reporters:
        at, bot, room, text = rng.choice([post for post in posts if post[2] == seen[reporter]])
        shape, answer = way = way if way and raid.alike else (rng.choice(SHAPES), rng.choice(ANSWERS))
        report = shape.format(text=text, answer=answer, user=bot, cut=text[: len(text) * 5 // 6])
        said.append((at + rng.uniform(5, 60), reporter, room, report))
    added = (Message(user, f"raid{n}", start + at, room, text) for n, (at, user, room, text) in enumerate(posts + said))
    return Table.of(list(map(encode, [*ordinary, *added]))), set(bots), set(reporters)


@functools.cache
def ordinary_chat(seconds):
    records, _ = generated(Scenario(users=800, seed=1, groups=0, decoys=False, messages=10 * 900 / seconds), seconds)
    return [each for each in map(decode, records) if isinstance(each, Message)]
