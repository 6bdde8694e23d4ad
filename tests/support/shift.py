"""Two periods of traffic for an analyst to work on, and a recount of it that shares no code with the nodes."""

from collections import defaultdict
from urllib.parse import urlencode

from tests.support.scripted import END, START, bot_names, bots, chatter, sighting

HOSTILE_NAMES = ["<script>alert(1)</script>", "=1+1", "two\nlines", "bell\x07\x00\x1b[2J", 'a",b\ufffe', "__proto__"]
HOSTILE_TEXT = "<img src=x onerror=alert(1)> =cmd|\n\x07"
HOSTILE_ROOM = "@<b>room</b>\n"
CREW = sorted([*bot_names(0)[len(HOSTILE_NAMES) :], *(name.lower() for name in HOSTILE_NAMES)])
LEAVER, JOINER = bot_names(1)[0], "newcomer"


def alias(user, ts, same_as):
    return {"id": f"a-{user}-{ts}", "ts": ts, "relay": "r0", "user": user, "same_as": same_as}


def period(start):
    """Chatter and two groups of bots. The first group has hostile names, rooms and texts."""
    renames = dict(zip(bot_names(0), HOSTILE_NAMES, strict=False)) | ({LEAVER: JOINER} if start > START else {})
    records = chatter(400, start, start + 900)
    for record in bots(2, start):
        if record["user"] in bot_names(0):
            record |= {"text": f"{record['text']} {HOSTILE_TEXT}", "room": HOSTILE_ROOM + record["room"][-1]}
        record["user"] = renames.get(record["user"], record["user"])
        records += [record, record | {"relay": "r1"}]
    return records + [sighting(f"idle{start}{n}", start + 7.5 * n, name) for n, name in enumerate(bot_names(1)[1:])]


def run_two_periods(cluster):
    """Relay r9 is heard in the first slot only, and one line is rejected. Returns what was saved."""
    saved = [*period(START), sighting("only", START + 1, relay="r9"), *period(END)]
    assert len(cluster.save([*saved, {"user": "nobody"}])["rejected"]) == 1
    cluster.close_through(END + 900)
    cluster.latest(lambda result: result["to"] == END + 900)
    return saved


def read(cluster, path, node="n0", role="analyst", **parameters):
    answer = cluster.call("GET", f"{path}?{urlencode(parameters, doseq=True)}", node=node, role=role)
    assert answer.status == 200, answer.body
    return answer.json()


def group_of(result, member):
    (group,) = (group for group in result["groups"] if member in group["members"])
    return group


def recount(records, start, end):
    """Each person's counted messages, by the rules that the docs give for aliases and copies."""
    aliases = defaultdict(list)
    for record in records:
        if "same_as" in record:
            aliases[record["user"].lower()].append((record["ts"], record["same_as"].lower()))

    def person(name, ts):
        at, other = max((each for each in aliases[name] if each[0] <= ts), default=(ts, name))
        return name if other == name else person(other, at)

    copies = defaultdict(list)
    for record in records:
        if "text" in record and start <= record["ts"] < end:
            copies[person(record["user"].lower(), record["ts"]), record["id"], record["room"], record["text"]].append(
                record
            )
    people = defaultdict(list)
    for (name, *_), some in copies.items():
        people[name].append(min(some, key=lambda copy: (copy["ts"], copy["user"].lower())))
    return people
