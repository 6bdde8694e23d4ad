"""Weeks of thin chat: every window has a few messages and a real lane's renames, and a crew posts every hour."""

import random

START, PERIOD_S, DAY_S = 1_767_225_600, 900, 86_400
LANES, USERS_A_LANE, RENAMES_A_LANE = 3, 5_000, 96  # that is 9,200 renames a day
CREW_SIZE, CREW_EVERY, CREW_VISITS = 12, 4, 3


def period(start, messages):
    """The records of the quarter hour from `start`. Everybody shows a nick, which changes every day."""
    rng, users = random.Random(start), LANES * USERS_A_LANE
    records = []
    for number in range(messages):
        text = " ".join(f"word{int(3000 ** rng.random())}" for _ in range(8))
        user = rng.randrange(users)
        records.append(_message(f"{start}-{number}", start + rng.random() * 899, f"user{user}", user % 200, text))
    for number, user in enumerate(rng.choices(range(users), k=LANES * RENAMES_A_LANE)):
        rename = {"user": f"guest{start}x{number}", "same_as": f"user{user}"}
        records.append({"ts": start + rng.random() * 899, "relay": "r1", **rename})
    if crew := crew_at(start):
        text = " ".join(f"pitch{crew[0]}{letter}" for letter in "abcde")
        for beat in rng.sample(range(30), 4):
            for place, name in enumerate(crew):
                records.append(_message(f"{start}-{beat}", start + 30 * beat + place, name, rng.randrange(200), text))
    return records


def crew_at(start):
    """Those who post together in that quarter hour, if any do. Each crew comes three times."""
    visit, rest = divmod((start - START) // PERIOD_S, CREW_EVERY)
    return [] if rest else sorted(f"bot{visit // CREW_VISITS}x{member}" for member in range(CREW_SIZE))


def nick_of(user, ts):
    return f"{user}_day{int(ts - START) // DAY_S}"


def _message(id, ts, user, room, text):
    said = {"room": f"#room{room}", "user": user, "nick": nick_of(user, ts), "text": text}
    return {"id": id, "ts": round(ts, 3), "relay": "r1", **said}
