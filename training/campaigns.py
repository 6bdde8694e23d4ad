"""Campaigns drawn at random: who the accounts are, what they write, when, and where."""

import functools
import itertools
from collections.abc import Callable
from dataclasses import dataclass

from training.stage import PERIOD_S, Stage
from training.wording import WORDINGS, Wording, dressed, slogans, spun

Times = Callable[[], list[tuple[int, float]]]
"""One member's turns and their seconds."""

TIMINGS = ("waves", "burst", "taking-turns", "scattered", "sweep")
PLACES = ("one-room", "few-rooms", "any-room", "room-each", "room-a-turn", "home")
ACCOUNTS = {"throwaway": 5, "warmed-up": 2, "covered": 2, "hijacked": 3, "mixed": 1}
"""Warmed-up accounts say a line or three first, and covered ones chat all along."""
WHOLE_TEXTS = {"verbatim", "slogans", "spun", "clauses", "roles", "recital", "playbook", "padded"}
BEYOND_WORDS = {"unrelated", "bare-link", "parrot", "short", "playbook", "rotating", "ordinary-words", "keywords"}
"""These never add words of selling."""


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
        if self.wording == "playbook" and (self.acts < 3 or self.accounts not in ("throwaway", "warmed-up")):
            return False
        if self.accounts == "throwaway":
            return self.acts >= 2 or self._once_is_enough
        if self.accounts == "warmed-up":
            return self.acts >= 3 or (self.linked and self.wording in WHOLE_TEXTS and self.place != "one-room")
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
    def shows_in_a_stream(self) -> bool:
        """Among one-time speakers who echo each other, a new account or a copied line says little."""
        enough = 4 if self.wording in ("short", "keywords", "name-drop", "parrot") else 2
        return self.linked or self.wording == "bare-link" or self.acts >= enough + (self.accounts != "throwaway")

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
        accounts = rng.choice(["hijacked", "throwaway", "covered", "covered"])
        acts = stage.count(3, 8) if accounts == "covered" else stage.count(1, 3)
        return Plan(wording, "burst", "one-room", accounts, acts, False)
    if wording == "name-drop" and stage.chance(0.4):
        return Plan(wording, "scattered", "any-room", "throwaway", 1, False)
    if wording == "verbatim" and stage.chance(0.2):
        return Plan(wording, "volley", rng.choice(["home", "any-room"]), rng.choice(list(ACCOUNTS)), 1, False)
    if wording in (*WHOLE_TEXTS, "short", "parrot") and stage.chance(0.3):
        timing, warmed = rng.choice(["burst", "burst", "taking-turns"]), stage.chance(0.45)
        acts = stage.count(3 if warmed or wording == "playbook" else 2, 12)
        return Plan(wording, timing, "one-room", "warmed-up" if warmed else "throwaway", acts, False)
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
        fewest = max(2, acts // 3) if stage.chance(0.2) else acts  # Accounts are banned at different times.
        if plan.wording != "unrelated" and stage.chance(0.1):
            return lambda: list(enumerate(map(rng.uniform(0, 0.6 * gap).__add__, starts)))  # each keeps its place
        return lambda: [
            (turn, at + late()) for turn, at in enumerate(starts[: rng.randint(fewest, acts)]) if stage.chance(turnout)
        ]
    if plan.timing == "volley":
        start, length = rng.uniform(0, PERIOD_S - 10), stage.between(2, 14)
        return lambda: [(0, start + rng.uniform(0, length))]
    length = {"burst": stage.between(3, 100), "taking-turns": rng.uniform(120, 600)}.get(plan.timing, PERIOD_S)
    start = rng.uniform(0, PERIOD_S - length)
    unevenness = rng.uniform(0.4, 1.1) * (plan.accounts in ("throwaway", "warmed-up"))
    count = rng.choice(
        [
            lambda: acts,
            lambda: acts,
            lambda: rng.randint(-(-acts // 2), acts + acts // 2),
            lambda: 1 + stage.about(acts - 0.7),
            lambda: rng.randint(1 + (acts > 3), 2 * acts - 1),
            lambda: 1 + stage.about(acts - 0.7, unevenness),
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


def _wording(stage: Stage, plan: Plan) -> Wording:
    """A volley is one long text, in many rooms within seconds. People who cannot hear each other do not do that."""
    if plan.timing != "volley":
        return WORDINGS[plan.wording](stage)
    text, in_order = stage.sentence(stage.count(7, 20), coined=stage.rng.uniform(0.3, 1)), stage.chance(0.6)
    return lambda member, turn: text if in_order else stage.rng.sample(text, len(text))


def campaign(stage: Stage) -> None:
    rng = stage.rng
    if stage.chance(1 / len(WORDINGS)):
        dialogue(stage)
        return
    in_a_stream = stage.one_timers(stage.any_room()) > 0.4 and len(stage.present) < 4
    plans = (
        _plan(stage, rng.choice([*WORDINGS, *["verbatim"] * 3, "keywords", "keywords", "unrelated"]))
        for _ in itertools.count()
    )
    plan = next(plan for plan in plans if plan.shows_in_a_stream or not in_a_stream)
    stage.begin(True, plan.wording, plan.timing, plan.place, plan.accounts)
    size = stage.count(5, rng.choice([20, 60, 60, 400])) + 10 * (plan.wording == "unrelated")
    if plan.acts <= 3 and stage.chance(0.02):
        size *= 8
    hijacked = {"hijacked": size, "mixed": int(size * rng.uniform(0.2, 0.7))}.get(plan.accounts, 0)
    people = stage.regulars(hijacked)
    people += stage.newcomers(size - len(people))
    sells = plan.wording not in BEYOND_WORDS and stage.chance(0.45 if plan.linked else 0.2)
    text = dressed(stage, _wording(stage, plan), plan.linked, sells)
    times, place = _times(stage, plan), _places(stage, plan)
    cover, stolen, cover_there = stage.between(0.7, 14), stage.chance(0.4), stage.chance(0.6)
    cover, cover_spread = (4 * cover, 1.0) if plan.wording == "unrelated" else (cover, 0.4)
    said, warm_up = [], stage.between(30, 2 * PERIOD_S)
    for member, user in enumerate(people):
        acts = [(at, place(user, turn), user, text(user, member, turn)) for turn, at in times()]
        said += acts
        for act in acts:
            stage.say(*act)
        for _ in range(stage.about(cover, cover_spread) if plan.accounts == "covered" and acts else 0):
            room = rng.choice(acts)[1]
            if not cover_there or (plan.place == "one-room" and len(stage.present[room]) < size and not plan.floods):
                room = stage.any_room()
            line = stage.any_line().text if stolen else " ".join(stage.talk())
            stage.say(stage.any_time(), room, user, line, takes_part=False)
        for _ in range(rng.randint(1, 3) if plan.accounts == "warmed-up" and acts else 0):
            first, room, *_ = min(acts)
            at = first - rng.uniform(0, min(first, warm_up))
            stage.say(at, room, user, " ".join(stage.talk()), takes_part=False)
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
    """Bystanders name the spammer and quote a word or two, or reply under the whole text."""
    for at, room, user, text in stage.rng.choices(acts, k=count):
        if stage.present[room] and (words := text.split()):
            quoted = [user, *stage.rng.choices(words, k=stage.rng.randint(0, 2)), *stage.talk(most=10)]
            quoted = [f"> <@{user}> {text}\n", *stage.talk(most=6)] if stage.chance(0.15) else quoted
            by = stage.rng.choice(stage.present[room])
            stage.say(at + stage.between(3, 60), room, by, " ".join(quoted), takes_part=False)
