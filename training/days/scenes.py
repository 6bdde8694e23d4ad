"""A scene is a town of random shape and language, with many campaigns and innocent habits written into it."""

import functools
import random
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from shoal.collectives.team import Team
from shoal.detector.long.columns import LOW_HALF
from shoal.detector.long.raw import summaries_of
from shoal.detector.long.summary import HOUR_S, HourSummary
from shoal.records.parse import parse
from shoal.records.record import stable_hash
from shoal.records.table import Table
from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.days.language import Tongue, invented_text
from shoal.traffic.days.town import Town, TownPlan
from shoal.traffic.truth import Truth
from training.scenes import real_chat

MESSAGES = 30_000, 60_000, 60_000, 100_000, 100_000, 200_000, 400_000
PACES = 10, 20, 20, 30, 30, 50, 50, 50, 70, 100, 300, 1000
FEWEST_USERS = 400
SMALL_SHARE = 0.35


class Scene(NamedTuple):
    """`written` says which of the truth's groups and then decoys each user, room's hash and hour has a message of."""

    summaries: list[HourSummary]
    truth: Truth
    written: dict[tuple[str, int, int], set[int]]

    @classmethod
    def of(cls, chat: DaysOfChat) -> "Scene":
        table = Table.of_blob(parse(b"".join(chat.sightings())).blob)
        written = {}
        for number, storyline in enumerate(sorted(chat.storylines, key=lambda each: not each.is_campaign)):
            for at, user, room, _ in storyline.sayings:
                visit = user, stable_hash(room) & LOW_HALF, int(chat.start + at) // HOUR_S
                written.setdefault(visit, set()).add(number)
        return cls(list(summaries_of(table, Team.solo())), chat.truth(), written)

    def few_hours(self, seed: int) -> "Scene":
        """What a new cluster would have seen of it."""
        rng = random.Random(seed)
        summaries = self.summaries[rng.randrange(len(self.summaries)) :][: rng.choice([1, 1, 2, 4, 8])]
        hours = {int(each.visits.hour[0]) for each in summaries}
        return Scene(summaries, self.truth, {visit: some for visit, some in self.written.items() if visit[2] in hours})


def scene(seed: int, chats: Sequence[Path]) -> Scene:
    """The same seed and files give the same scene. Real chat lends only its words."""
    rng = random.Random(f"scene {seed}")
    days, pace = rng.choice([1, 2, 2, 3, 3, 3]), rng.choice(PACES)
    users = min(12_000, max(FEWEST_USERS, rng.choice(MESSAGES) // (days * pace)))
    plan = TownPlan(
        users=users,
        days=1 if pace > 500 else days,
        pace=pace,
        rooms=max(50, users // rng.choice([8, 15, 25, 50])),
        newcomers=rng.uniform(0.05, 0.5),
        wander=rng.choice([0.02, 0.05, 0.1, 0.2]),
        most_homes=rng.randint(2, 7),
        sitting=pace**0.5 * rng.uniform(0.5, 1.6),
        mentions=rng.uniform(0.05, 0.45),
        links=rng.uniform(0.01, 0.07),
    )
    if rng.random() < SMALL_SHARE:
        plan = _small(rng, plan)
    if chats and rng.random() < 0.6:
        text = _words_of(rng.choice(chats))
    else:
        text = invented_text(rng, english=rng.choice([0, 0.7, 0.95]))
    town = Town(plan, rng, Tongue(rng, text, rng.choice([1.3, 2, 3, 5]), rng.uniform(0.005, 0.06)))
    most = min(40, 12 + plan.users // 50, 2 + plan.users // 30)
    return Scene.of(DaysOfChat.of(town, rng.randint(most // 4, most), rng.randint(most // 2, 3 * most // 2)))


def _small(rng: random.Random, plan: TownPlan) -> TownPlan:
    """A few hours or a few rooms. People may have one room or none of their own, and may speak in single lines."""
    return replace(
        plan,
        users=rng.choice([40, 100, 200, 400, 1000]),
        days=rng.choice([0.25, 0.25, 0.5, 1, 3]),
        pace=(pace := rng.choice([8, 30, 100])),
        rooms=rng.choice([4, 10, 20, 40, 200]),
        newcomers=rng.choice([0, plan.newcomers]),
        wander=rng.choice([0, 0, plan.wander, 1]),
        most_homes=rng.choice([1, 2, plan.most_homes]),
        sitting=rng.choice([0, pace**0.5]),
    )


@functools.cache
def _words_of(path: Path) -> list[str]:
    return [word for line in real_chat(path) for word in line.text.split()[:40] if len(word) < 20 and "/" not in word]
