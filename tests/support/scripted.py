"""Small traffic with a known answer: idle chatter, and bots that say the same things at the same moments."""

import random

START = 1_767_225_600
END = START + 900


def sighting(id, ts, user="alice", text="see you at nine", room="#docks", relay="r0"):
    return {"id": id, "ts": ts, "relay": relay, "room": room, "user": user, "text": text}


def chatter(users, start=START, end=END, seed=0):
    rng = random.Random(seed)
    return [
        sighting(
            f"c{start}-{user}-{turn}",
            round(rng.uniform(start, end - 0.01), 2),
            f"user{user}",
            " ".join(f"word{int(3000 ** rng.random())}" for _ in range(8)),
            f"#room{user % 20}",
            f"r{rng.randrange(3)}",
        )
        for user in range(users)
        for turn in range(5)
    ]


def bot_names(group, size=15):
    return sorted(f"bot{group}x{member}" for member in range(size))


def bots(groups, start=START, seed=0):
    rng = random.Random(seed)
    records = []
    for group in range(groups):
        text = " ".join(f"pitch{group}{letter}" for letter in "abcde")
        for beat in rng.sample(range(30), 6):
            records += [
                sighting(
                    f"b{start}-{name}-{beat}", start + 30 * beat + 5 + place, name, text, f"#room{rng.randrange(20)}"
                )
                for place, name in enumerate(bot_names(group))
            ]
    return records


def member_lists(result):
    return sorted(group["members"] for group in result["groups"])
