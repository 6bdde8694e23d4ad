"""Campaigns drawn at random: who the accounts are, what they write, when, and where."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from training.stage import PERIOD_S, Stage
from training.wording import WORDINGS, dressed, slogans, spun

Times = Callable[[], list[tuple[int, float]]]
"""One member's turns and their seconds."""

TIMINGS = ("waves", "burst", "taking-turns", "scattered", "sweep")
PLACES = ("one-room", "few-rooms", "any-room", "room-each", "room-a-turn", "home")
ACCOUNTS = {"throwaway": 5, "covered": 2, "hijacked": 3, "mixed": 1}
WHOLE_TEXTS = {"verbatim", "slogans", "spun", "clauses", "roles", "recital", "padded"}


@dataclass(frozen=True)
class Plan:
    """`acts` is how many messages a member sends, or in waves, how many waves there are."""

    wording: str
    timing: str
    place: str
    accounts: str
    acts: int
    linked: bool

    @property
    def is_fair(self) -> bool:
        """Whether a moderator who saw only the chat could tell it from a crowd."""
        in_waves = self.timing == "waves"
        if self.wording == "unrelated":
            return in_waves and self.acts >= 7 and not self.linked and self.place not in ("one-room", "few-rooms")
        if self.wording in ("ordinary-words", "rotating") and not in_waves:
            return False
        if self.accounts == "throwaway":
            return self.acts >= 2 or self._once_is_enough
        if self.wording == "parrot":
            return False
        lure = self.wording in WHOLE_TEXTS and self.linked
        if self.place == "home" or (self.accounts == "covered" and self.place == "one-room"):
            spread = self.place == "home"
            return self.acts >= (2 if lure or (in_waves and self.wording == "keywords") else 3) or (lure and spread)
        raid = self.timing == "burst" and self.wording == "verbatim" and self.place == "one-room"
        return self.acts >= (2 if self.wording in WHOLE_TEXTS or self.linked else 3) or lure or raid

    @property
    def floods(self) -> bool:
        """Whether everyone posts one text again and again, at once. No small talk beforehand excuses that."""
        return self.wording == "verbatim" and self.timing == "burst" and self.acts >= 3

    @property
    def _once_is_enough(self) -> bool:
        gathered = self.place in ("one-room", "few-rooms", "room-a-turn")
        if self.linked or self.wording == "bare-link":
            return True
        if self.wording in (*WHOLE_TEXTS, "parrot"):
            return not gathered or self.timing == "burst"
        return self.wording == "name-drop" and not gathered


def _plan(stage: Stage, wording: str) -> Plan:
    rng = stage.rng
    if wording == "verbatim" and stage.chance(0.3):
        accounts = rng.choice(["hijacked", "throwaway", "covered"])
        acts = stage.count(3, 6) if accounts == "covered" else stage.count(1, 3)
        return Plan(wording, "burst", "one-room", accounts, acts, False)
    if wording in ("verbatim", "short", "slogans", "parrot") and stage.chance(0.25):
        timing = rng.choice(["burst", "taking-turns"])
        return Plan(wording, timing, "one-room", "throwaway", stage.count(2, 10), False)
    if wording in ("keywords", "ordinary-words") and stage.chance(0.3):
        timing = "waves" if wording == "ordinary-words" or stage.chance(0.7) else "scattered"
        if (plan := Plan(wording, timing, "home", "hijacked", stage.count(2, 8), False)).is_fair:
            return plan
    while True:
        timing = rng.choices(TIMINGS, (4, 3, 2, 4, 1))[0]
        acts = stage.count(2, 16) if timing in ("waves", "sweep") else rng.choice([1, 2, stage.count(1, 25)])
        accounts = rng.choices(list(ACCOUNTS), list(ACCOUNTS.values()))[0]
        place = "any-room" if timing == "sweep" else rng.choices(PLACES, (4, 2, 4, 2, 1, 4))[0]
        plan = Plan(wording, timing, place, accounts, acts, wording != "bare-link" and stage.chance(0.35))
        if plan.is_fair:
            return plan


def _times(stage: Stage, plan: Plan) -> Times:
    rng, acts = stage.rng, plan.acts
    if plan.timing == "waves":
        gap = stage.between(25, PERIOD_S / acts)
        first = rng.uniform(0, PERIOD_S - gap * (acts - 1))
        even = [first + gap * turn for turn in range(acts)]
        starts = even if stage.chance(0.4) else sorted(rng.uniform(0, PERIOD_S - 15) for _ in range(acts))
        spread = stage.between(1, 4 if plan.wording == "unrelated" else 60)
        turnout = rng.choice([1, rng.uniform(0.75, 1), rng.uniform(0.5 if acts >= 7 else 0.8, 1)])
        late = rng.choice([lambda: rng.uniform(0, spread), lambda: rng.lognormvariate(0, 0.6) * spread / 3])
        return lambda: [(turn, at + late()) for turn, at in enumerate(starts) if stage.chance(turnout)]
    length = {"burst": stage.between(3, 100), "taking-turns": rng.uniform(120, 600)}.get(plan.timing, PERIOD_S)
    start = rng.uniform(0, PERIOD_S - length)
    count = rng.choice(
        [
            lambda: acts,
            lambda: rng.randint(-(-acts // 2), acts + acts // 2),
            lambda: 1 + stage.about(acts - 0.7),
            lambda: 1 + stage.about(acts - 0.7, 0.5 * (plan.accounts == "throwaway")),
        ]
    )
    if plan.timing == "sweep" or (plan.timing == "taking-turns" and stage.chance(0.6)):
        pause = stage.between(0.5, 10)

        def in_a_row() -> list[tuple[int, float]]:
            at = start + rng.uniform(0, length)
            return [(turn, at + pause * turn) for turn in range(count())]

        return in_a_row
    return lambda: list(enumerate(sorted(start + rng.uniform(0, length) for _ in range(count()))))


def _places(stage: Stage, plan: Plan) -> Callable[[str, int], str]:
    few = [stage.any_room() for _ in range(1 if plan.place == "one-room" else stage.count(2, 8))]
    drawn = functools.cache(lambda _: stage.any_room())
    return {
        "one-room": lambda user, turn: few[0],
        "few-rooms": lambda user, turn: stage.rng.choice(few),
        "any-room": lambda user, turn: stage.any_room(),
        "room-each": lambda user, turn: drawn(user),
        "room-a-turn": lambda user, turn: drawn(turn),
        "home": lambda user, turn: stage.home.get(user) or drawn(user),
    }[plan.place]


def campaign(stage: Stage) -> None:
    rng = stage.rng
    if stage.chance(1 / len(WORDINGS)):
        dialogue(stage)
        return
    plan = _plan(stage, rng.choice([*WORDINGS, "verbatim", "keywords", "keywords"]))
    stage.begin(True, plan.wording, plan.timing, plan.place, plan.accounts)
    size = stage.count(5, rng.choice([20, 60, 60, 400])) + 10 * (plan.wording == "unrelated")
    if plan.acts <= 3 and stage.chance(0.02):
        size *= 8
    hijacked = {"hijacked": size, "mixed": int(size * rng.uniform(0.2, 0.7))}.get(plan.accounts, 0)
    people = stage.regulars(hijacked)
    people += stage.newcomers(size - len(people))
    text = dressed(stage, WORDINGS[plan.wording](stage), plan.linked)
    times, place = _times(stage, plan), _places(stage, plan)
    cover, stolen, cover_there = stage.between(0.7, 14), stage.chance(0.4), stage.chance(0.6)
    said = []
    for member, user in enumerate(people):
        acts = [(at, place(user, turn), user, text(user, member, turn)) for turn, at in times()]
        said += acts
        for act in acts:
            stage.say(*act)
        for _ in range(stage.about(cover, 0.4) if plan.accounts == "covered" and acts else 0):
            room = rng.choice(acts)[1]
            if not cover_there or (plan.place == "one-room" and len(stage.present[room]) < size and not plan.floods):
                room = stage.any_room()
            line = stage.any_line().text if stolen else " ".join(stage.talk())
            stage.say(stage.any_time(), room, user, line, takes_part=False)
    if said and plan.wording != "unrelated" and stage.chance(0.3):
        _complaints(stage, said, stage.count(1, 2 + size // 6))


def dialogue(stage: Stage) -> None:
    """In room after room, one account asks, a second recommends something and perhaps a third agrees."""
    rng, name = stage.rng, [stage.link() if stage.chance(0.4) else stage.coined()]
    stage.begin(True, "dialogue")
    roles = [rng.choice([slogans, spun])(stage) for _ in range(rng.randint(2, 3))]
    each, named = stage.count(3, 60), [False, True, stage.chance(0.6)]
    crews, cover = [stage.newcomers(each) for _ in roles], rng.choice([0, 0, 2])
    for turn in range(int(each * stage.between(1.5, 4))):
        at, room = stage.any_time(), stage.any_room()
        for role, crew, names in zip(roles, crews, named, strict=False):
            user = crew[turn] if turn < each else rng.choice(crew)
            stage.say(at := at + stage.between(3, 40), room, user, " ".join(role(0, turn) + name * names))
            for _ in range(stage.about(cover / 2)):
                stage.say(stage.any_time(), room, user, " ".join(stage.talk()), takes_part=False)


def _complaints(stage: Stage, acts: list[tuple[float, str, str, str]], count: int) -> None:
    """Bystanders name the spammer, and quote a word or two."""
    for at, room, user, text in stage.rng.choices(acts, k=count):
        if stage.present[room] and (words := text.split()):
            quoted = [user, *stage.rng.choices(words, k=stage.rng.randint(0, 2)), *stage.talk(most=10)]
            by = stage.rng.choice(stage.present[room])
            stage.say(at + stage.between(3, 60), room, by, " ".join(quoted), takes_part=False)
