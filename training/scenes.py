"""A scene is one range of background chat, synthetic or real, with campaigns and crowds written into it."""

import functools
import gzip
import json
import random
from collections.abc import Sequence
from pathlib import Path

from shoal.records.parse import parse
from shoal.records.question import Question
from shoal.records.record import Message, decode
from shoal.traffic.scenario import DEFAULT_START, Scenario
from shoal.traffic.styles import EVERYDAY_KINDS, KINDS, MOST_KEYWORDS, WHOLE_MESSAGE, Style
from tests.support.chat import PERIOD, generated
from training.campaigns import campaign
from training.crowds import crowd, stream_chat
from training.onlookers import REACTIONS
from training.stage import PERIOD_S, Cast, Line, Stage

SYNTHETIC_SHARE = 0.3
SLOW_SHARE = 0.1
"""Of the synthetic scenes, those of several hours."""
SHORT_SHARE = 0.1
"""Of the synthetic scenes, those of a minute or two among very many users."""
LIVE_SHARE = 0.17
"""Of all scenes, those of one very busy room."""
PLAIN_SIZE = 8
REAL_LINES, SMALL_REAL_LINES = (700, 3000, 10_000, 25_000, 50_000), (500, 700, 1500, 4000)


def scene(seed: int, chats: Sequence[Path]) -> Stage:
    """The same seed and files give the same scene. A negative seed gives a small one, like a part of a long range."""
    rng, small = random.Random(str(seed) if seed < 0 else seed), seed < 0
    if chats and (small or rng.random() > SYNTHETIC_SHARE):
        stage = _real(rng, rng.choice(chats), SMALL_REAL_LINES if small else REAL_LINES)
    else:
        stage = _synthetic(rng)
    live = len(stage.lines) <= 30_000 and rng.random() < LIVE_SHARE
    stage = _live(stage, stage.count(500, 4000 if small else 25_000)) if live else stage
    for _ in range(stage.count(4, 10 + len(stage.lines) // 300) if live else 0):
        crowd(stage, rng.choice(list(REACTIONS)))
    most = min(6 if live else 14, (7 if small else 3) + len(stage.home) // 200)
    for write in [crowd] * rng.randint(most // 2, most) + [campaign] * rng.randint(most // 2, most):
        write(stage)
    return stage


def quarter_hour(rng: random.Random, users: int, chat: Path | None = None) -> Stage:
    """Only ordinary chat: that of so many generated users, or about as much of a file."""
    while chat:
        if (stage := _real(rng, chat, [8 * users])).question == PERIOD:
            return stage
    return _generated(
        rng, Scenario(users=users, seed=rng.randrange(10**9), messages=8, groups=0, decoys=False), PERIOD_S
    )


def _live(stage: Stage, messages: int) -> Stage:
    """A live stream's chat, in the words of another background."""
    before = len(stage.lines)
    stage.begin(False)
    emotes = stage.subject(stage.count(10, 150), 0.8)
    jokes = [stage.sentence(stage.count(2, 25), 0.3) for _ in range(stage.count(2, 12))]
    stream_chat(stage, stage.newcomers(int(messages * stage.between(0.4, 8))), messages, emotes, jokes)
    return Stage(stage.rng, [line._replace(room="#live") for line in stage.lines[before:]], stage.question)


def _synthetic(rng: random.Random) -> Stage:
    """Most of these networks have the groups and decoys of `shoal generate` as well."""
    if rng.random() < SLOW_SHARE:
        return _slow(rng)
    if rng.random() < SHORT_SHARE:
        crowded = Scenario(users=rng.choice([10_000, 30_000, 60_000]), seed=rng.randrange(10**6, 10**9), groups=0)
        return _generated(rng, crowded, rng.choice([30, 60, 60, 120]))
    users = rng.choice([600, 1200, 3000, 3000, 10_000, 30_000])
    planted = rng.random() < 0.6
    scenario = Scenario(
        users=users,
        seed=rng.randrange(10**6, 10**9),
        messages=rng.choice([4, 8, 22.5] if users <= 10_000 else [4, 8]),
        groups=None if planted else 0,
        kinds=tuple(rng.sample([*EVERYDAY_KINDS, *(plain_style(rng) for _ in EVERYDAY_KINDS)], len(EVERYDAY_KINDS))),
        decoys=planted,
    )
    return _generated(rng, scenario, PERIOD_S)


def plain_style(rng: random.Random) -> str:
    """Draws one of the styles that `shoal generate` calls plain, in two turns or more, and adds it to its kinds."""
    while True:
        pool = rng.randint(1, MOST_KEYWORDS)
        style = Style(
            beats=rng.choice([1, 2, 3, 4, 6, 8, 10]),
            spread_s=rng.choice([2, 6, 15, 30, 60, 200, PERIOD_S]),
            turnout=rng.choice([1, 1, 0.85, 0.7]),
            repeats=rng.choice([1, 1, 1, 2, 4, 12]),
            pool=pool,
            says=rng.randint(1, min(pool, 5)),
            filler=rng.choice([0, 2, 4, 8, WHOLE_MESSAGE]),
            rotates=rng.random() < 0.25,
            verbatim=rng.random() < 0.2,
            where=rng.choice(["home", "one room", "anywhere"]),
            chats=rng.random() < 0.5,
        )
        fits = style.beats * style.repeats > 1 and style.beats * style.spread_s <= PERIOD_S
        if fits and style.difficulty(size=PLAIN_SIZE) == "plain":
            KINDS[str(style)] = style
            return str(style)


def _slow(rng: random.Random) -> Stage:
    sizes = tuple(rng.randint(8, 50) for _ in range(4))
    scenario = Scenario(
        users=600, seed=rng.randrange(10**6, 10**9), messages=rng.uniform(2, 15), groups=4, kinds=("slow",), sizes=sizes
    )
    return _generated(rng, scenario, PERIOD_S * rng.randint(12, 30))


def _generated(rng: random.Random, scenario: Scenario, seconds: int) -> Stage:
    records, truth = generated(scenario, seconds)
    casts = [
        Cast(True, ("preset" if group.kind in EVERYDAY_KINDS else "plain style",), set(group.members))
        for group in truth.groups
    ]
    casts += [Cast(False, ("preset decoy",), set(decoy.members)) for decoy in truth.decoys]
    return Stage(rng, _lines(records), Question(DEFAULT_START, DEFAULT_START + seconds), casts)


def _real(rng: random.Random, path: Path, lengths: Sequence[int]) -> Stage:
    """Some of a short file's rooms. Of a long file, a stretch: as it is, or squeezed into one period."""
    lines = real_chat(path)
    count = min(len(lines), rng.choice(lengths))
    if lines[-1].ts - lines[0].ts <= PERIOD_S:
        rooms = sorted({line.room for line in lines})
        kept = set(rng.sample(rooms, max(1, len(rooms) * count // len(lines))))
        lines = [line for line in lines if line.room in kept]
    else:
        first = rng.randint(0, len(lines) - count)
        lines = lines[first : first + count]
    start, span = lines[0].ts, lines[-1].ts - lines[0].ts + 0.001
    if span > PERIOD_S + 1 and rng.random() < 0.4:
        return Stage(rng, lines, Question(int(start), int(start + span) + 1))
    squeezed = [line._replace(ts=DEFAULT_START + (line.ts - start) * PERIOD_S / span) for line in lines]
    return Stage(rng, squeezed, PERIOD)


@functools.cache
def real_chat(path: Path) -> list[Line]:
    """Sightings in JSON Lines, perhaps gzipped, in order of time. A truth.json beside it names whom to leave out."""
    with (gzip.open if path.suffix == ".gz" else open)(path, "rb") as file:
        lines = _lines(sorted(set(parse(file.read()).records)))
    truth = path.with_name("truth.json")
    groups = json.loads(truth.read_bytes())["groups"] if truth.exists() else []
    guilty = {member for group in groups for member in group["members"]}
    if not lines:
        raise ValueError(f"{path} holds no messages.")
    return sorted(line for line in lines if line.user not in guilty)


def _lines(records: Sequence[bytes]) -> list[Line]:
    messages = (record for record in map(decode, records) if isinstance(record, Message))
    return [Line(message.ts, message.room, message.user, message.text) for message in messages]
