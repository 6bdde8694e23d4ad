"""Draws a chat, and what a network of faulty relays reports of it. The truth is kept apart from the reports."""

import math
import random
from collections import Counter
from dataclasses import dataclass, field

PERIOD_S, PERIODS = 900, 3
FAR_S = -4 * 3600 - 417
CUT_AT = 30


@dataclass
class Chat:
    """`truth` has each message's time and person by its id and text. `reports` are (when it arrives, record)."""

    truth: dict = field(default_factory=dict)
    reports: list = field(default_factory=list)
    wrong: dict = field(default_factory=dict)

    def check(self, start, end, listed):
        """Holds a range's (id, text, ts, person's name) against the truth, in which people have numbers."""
        wanted = {key: each for key, each in self.truth.items() if start <= each[0] < end}
        got, right = Counter(each[:3] for each in listed), Counter((*key, ts) for key, (ts, _) in wanted.items())
        assert got == right, f"too many: {got - right}; missing: {right - got}"
        pairs = {(name, wanted[id, text][1]) for id, text, _, name in listed}
        names, people = Counter(name for name, _ in pairs), Counter(person for _, person in pairs)
        assert not (mixed := [pair for pair in pairs if names[pair[0]] + people[pair[1]] > 2]), mixed

    def counts(self, start, end):
        people = [person for ts, person in self.truth.values() if start <= ts < end]
        return len(people), len(set(people))


def drawn(seed, start, is_far=False, is_restless=False):
    """Restless people rename there and back at a wrong clock's error, and share a guest's name in turn."""
    draw, chat, end = random.Random(seed), Chat(), start + PERIODS * PERIOD_S
    error, skew = draw.choice([7, 30, 60, 240]), draw.choice([0.05, 0.5, 0.9])
    right = {"exact": lambda ts: ts, "skewed": lambda ts: ts + skew, "whole": lambda ts: float(math.floor(ts))}
    wrong = {
        "slow": lambda ts: ts - error,
        "fast": lambda ts: ts + error,
        "lagging": lambda ts: ts + draw.uniform(300, 400),
        "cutting": lambda ts: ts - 3 * error,
    }
    chat.wrong = {name: wrong[name] for name in draw.sample(sorted(wrong), draw.randint(1, 4))}
    chat.wrong |= {"far": lambda ts: ts + FAR_S} if is_far else {}
    silent, silence = draw.choice(sorted(right)), start + PERIOD_S * draw.randrange(PERIODS)
    renaming = [relay for relay in chat.wrong if (relay != "far" or is_restless) and draw.random() < 0.7]
    tardy = draw.choice(sorted(right | chat.wrong))

    def report(relay, ts, record):
        stamped = round((right | chat.wrong)[relay](ts), 3)
        chat.reports.append((ts + PERIOD_S * (relay == tardy), record | {"relay": relay, "ts": stamped}))
        return stamped

    def awake(ts):
        return [relay for relay in right if not (relay == silent and silence <= ts < silence + PERIOD_S)]

    def say(ts, person, name, id, text):
        record, (first, *others) = {"id": id, "room": "#a", "user": name}, draw.sample(awake(ts), len(awake(ts)))
        forms = [text] * 6 + [text[:CUT_AT], f"*{text}*", text.upper()]
        seen = {first: text} | {relay: draw.choice(forms) for relay in others}
        times = {relay: report(relay, ts, record | {"text": form}) for relay, form in seen.items()}
        whole = [(times[relay], form) for relay, form in seen.items() if len(form) >= len(text)]
        chat.truth[id, min(whole)[1]] = min(whole)[0], person
        for relay in (each for each in chat.wrong if draw.random() < 0.5):
            report(relay, ts, record | {"text": text[:CUT_AT] if relay == "cutting" else text})

    def rename(ts, old, new):
        for relay in (*awake(ts), *(each for each in renaming if not is_restless or draw.random() < 0.7)):
            at = round((right | chat.wrong)[relay](ts), 3)
            chat.reports += [(ts, {"relay": relay, "ts": at, "user": name, "same_as": old}) for name in (new, old)]

    def live(person, name, ts):
        while (ts := ts + draw.uniform(5, 150)) < end - 130 - error:
            edge = start + math.ceil((ts - start) / PERIOD_S) * PERIOD_S
            ts = edge - draw.random() if edge < end and edge - ts < 40 else ts
            id, text = (
                f"m{len(chat.reports)}",
                " ".join(f"word{draw.randrange(999)}" for _ in range(draw.randint(2, 7))),
            )
            say(ts, person, name, id, text)
            if (dice := draw.random()) < 0.2 and not 0 <= CUT_AT - len(text) <= 1:  # or the edit, cut, is this text
                say(ts := ts + draw.choice([error, draw.uniform(6, 120)]), person, name, id, f"{text} and also this")
            elif dice < 0.3:
                rename(ts := ts + draw.choice([1.0, 20]), name, new := f"name{len(chat.reports)}")
                if draw.random() < 0.3:
                    live(len(chat.reports), name, ts)  # a stranger takes the name
                name = new
            elif dice < 0.5 and is_restless and ts + 3 * error < end - 130:
                away = f"away{len(chat.reports)}"
                for trip in range(draw.randint(1, 3)):
                    rename(ts := ts + 3, name, away)
                    say(ts + 0.95, person, away, f"{id}-{trip}", text)
                    rename(ts + 3, away, name)
                    ts += error - 3

    def visit(ts):
        while (ts := ts + draw.choice([error, draw.uniform(7, 60)])) < end - 130 - error:
            person, name = len(chat.reports), f"name{len(chat.reports)}"
            say(ts - 3, person, "guest", f"g{person}", "hello there")
            rename(ts, "guest", name)
            say(ts + 3, person, name, f"h{person}", "that is better")

    for person in range(25):
        live(-person, f"user{person}", start + 3 * error)
    if is_restless:
        visit(start + 3 * error)
    return chat
